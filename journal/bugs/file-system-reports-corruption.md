# file-system-reports-corruption

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A leader got EUCLEAN for a segment, and retried for ever beside two sound copies, with the status Healthy. Only EIO counted as damage.

Now every error of the operating system does, but for a lack of descriptors or memory and an interrupted call (`blames_the_file`). That is safe
because a finding destroys nothing ([mending](../mending.md)). The leader hands over, and the segment is written anew under another name.
Test: the script `a_file_that_its_file_system_calls_corrupt_is_replaced`. The case fails without the fix, and holds with it. Cost: one such error moves a leadership.

The script was later seen to fail with the planted bug `only-eio-is-damage`.
