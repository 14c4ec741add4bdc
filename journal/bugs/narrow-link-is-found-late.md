# narrow-link-is-found-late

**Status:** fixed. **Kind:** E.

**The bug.** A broker whose link a surge makes too narrow may keep its leaders for longer than the goal of 2 s, and their writes are slow meanwhile. Nothing is lost. `leaders_leave_a_link_that_a_surge_makes_too_narrow_within_two_seconds` showed it.

**Found by:** that script, at `45fc9c13`.

The script came with [the rule for queues](../slowest-waits.md), and held until followers stopped answering the leader's sync under the defaults. That takes frames off the link, so the same surge presumably builds its queue more slowly.
The broker lags after 1.2 s, and still leads after 2 s. The cause was not traced. The script's load and limit are unchanged.

**The fix** came with [the removal of one round](../one-round.md#why-it-was-removed), since which the script holds with each of seven dice. The commit at which it began to fail had also left writes waiting for the next
review whenever their leader synced last, and the removal ended that. That this was the cause is an inference.
