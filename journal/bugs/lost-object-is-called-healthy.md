# lost-object-is-called-healthy

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `lost-object-is-called-healthy` the only copy of some records went from the store. After two and a half periods of the scrub the status was Healthy.

**The cause.** Only readers read objects.

**The fix.** Leaders [scrub their objects](../object-scrub.md) within `scrub.period.ms`. While a bad object's records are still on the disks, the local start stays where it is.

**The tests.** The case, and the scripts `a_bad_object_that_nobody_reads_is_found_within_a_period_although_leaders_change` and `local_copies_stay_while_their_object_is_known_to_be_bad`.

**The cost.** A listing and a get for each object in each period. An idle cluster therefore no longer leaves the store alone, and the simulator counts those jobs apart from the others.
