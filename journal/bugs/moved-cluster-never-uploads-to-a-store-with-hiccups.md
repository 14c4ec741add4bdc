# moved-cluster-never-uploads-to-a-store-with-hiccups

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** All brokers restarted at new addresses, and the store was away for 3 s in every 25. Nothing was uploaded in 150 s, and the status said Healthy.

**The cause.** Since [clone-uploads-into-productions-store](clone-uploads-into-productions-store.md), such a run uploads only once the pulse has stood still for 30 s. Each failed look began those again, since the original's beats might have failed too. Deletions after any blackout waited in the same way.

**The fix.** A failed beat is repeated within 2 s. So each stretch between failures is evidence, but for its first 2 s, and the stretches are added up. Together they must last 15 s longer than a single one. Otherwise the 8 s between two beats of a living original would shorten the wait after an outage. A broker whose uploads have waited for 35 s reports that, and the status shows it.

**The tests.** The case, which now also refuses a status of Healthy after 47 s; `a_store_that_is_never_well_for_long_is_taken_after_a_blackout`; and one in `crates/tier/src/pulse.rs`.

**The cost.** While the store fails, the pulse is tried every 2 s, and not every 16 s. The new trouble is a new variant in the metadata, from cluster version 11 on.
