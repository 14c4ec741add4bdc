# narrow-link-is-found-late

**Status:** fixed. **Kind:** E.

**The bug.** A broker whose link a surge makes too narrow may keep its leaders for longer than the goal of 2 s, and their writes are slow meanwhile. Nothing is lost. `leaders_leave_a_link_that_a_surge_makes_too_narrow_within_two_seconds` showed it.

**Found by:** that script, at `45fc9c13`.

The script came with [the rule for queues](../slowest-waits.md), and held until followers stopped answering the leader's sync under the defaults. That takes frames off the link, so the same surge presumably builds its queue more slowly.
The broker lags after 1.2 s, and still leads after 2 s. The cause was not traced. The script's load and limit are unchanged.

**The cause.** A broker had to find most of its peers owing an answer for 250 ms, all at one moment. But the link drops what would queue for over 100 ms, so only the connections that wait for a retransmission owe one for so long.
Whether most did at once was luck. The script held again once [one round was removed](../one-round.md#why-it-was-removed), for which we first gave the credit to another fix, and failed again with fewer bytes on the link.

**The fix.** An answer need only be later than the tolerated wait, as the one before it was. With six other dice the leaders then left after 1.30 to 1.86 s.
The same luck had let one broker be demoted when every link was narrow, since too few said that they had a queue.
