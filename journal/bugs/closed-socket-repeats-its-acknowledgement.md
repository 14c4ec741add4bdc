# closed-socket-repeats-its-acknowledgement

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [stale-proof-after-a-freeze](stale-proof-after-a-freeze.md), at `e9dfa46`. Like that bug, it came with the fix of [far-admin-row-times-out](far-admin-row-times-out.md).

**How it showed.** A client sent a fetch, a deletion of a group and one of a topic together. All that it sent afterwards was lost for 12 s, in which it gave up. The deletion then took a new topic of the same name, with an acknowledged record.

**The cause.** A closed socket resets only for new data. It acknowledged the repeated answer to the fetch, and the broker took that for proof that the client was still there.

**The fix.** An acknowledgement proves nothing beyond a second after its answer was sent. So the second deletion needs a proof of its own, which a closed socket does not give.

**The tests.** `hang_ups::an_acknowledgement_that_comes_very_late_may_be_a_closed_sockets_repeat`, and the case of this name. Both fail without the fix. Only the case is left since `334d4cfa` replaced the mechanism.

**The cost.** [Far clients are refused more often](far-admin-row-times-out.md). An independent check of this fix sent rows of 100 changes, which had all succeeded before. At a round trip of 1.1 s, 3 and 16 were refused, at 1.3 s 25 and 59, and at 1.7 s only 5 succeeded.
We keep the fix, since a refusal loses nothing.

**What it does not cover.** The deletion of the group itself is still obeyed, as it was before these fixes. A repeat that comes within 1.5 s of the answer still counts, and took a new topic in 8 of 14 runs of that check, where `e117f71` lost none in 10. Both are listed as left of [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md).
