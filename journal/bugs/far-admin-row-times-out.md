# far-admin-row-times-out

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fix of [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md), which brought it.

**Fixed by** [fencing late requests](../late-requests.md) instead of timing them. The case is `very-far-admin-row-times-out`.

## The bug, and the fixes before that

**How it showed.** Over a round trip of 450 ms or more, about half of 200 changes that one librdkafka client sent together timed out. Before that fix they took 6 s.

**The cause.** A proof that the client is still there lasted for 500 ms from the answer that it acknowledged. Over such a link it had run out when it came, so each change waited for a round trip.

**The fix.** An acknowledgement that was waited for counts from the last look that found it missing (`node/src/scheduler/presence.rs`). At first it counted from when it was seen, which [brought a loss](stale-proof-after-a-freeze.md).

**The test.** `hang_ups::a_far_client_does_not_wait_a_round_trip_for_each_change` was seen to fail without the fix. The check's own script, which is not kept, held once at 600 ms.

**The cost.** Such a row still waits for one round trip after each 500 ms of work. If a wait reaches a second, that change counts as held, and may have to be sent again. At round trips of 700 and 800 ms that befell 22 of 200.
