# pauses-put-off-the-rebuild

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A controller that paused for 80 ms every 10 s was replaced each time, and the wait before a rebuild began anew with each term. So a dead broker was never rebuilt.

The time of a fence is now in the metadata ([the journal of calm](../calm.md)). That was done before this entry, which only confirms it: the case holds. The script is `calm::elections_do_not_put_off_a_rebuild`, which we did not run without the fix.
