# two-waits-add-up

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

**How it showed.** In seeds 92003643 and 95001393 of working trees after `eaaf552`, a partition had no working leader for over 15 s. Its leader received no metadata, both followers had restarted, and one of those was fenced for a moment and its
floating address given to that leader.

**The cause.** The follower waited 12 s for its heir to give the address up, which the heir could not know to do. Only then could the two followers hold an election, and they waited 5 s for the leader's report, in case both of their disks were old.

**The fix.** A broker does not wait for a former holder that is demoted because it receives no metadata, as it does not for one that is fenced (`node/src/control/addresses.rs`). Such a holder may add the address whenever its old metadata reaches it,
so the 12 s did not guard against it. We kept the wait for the report, which guards records.

**The test.** `floating::an_address_holder_that_receives_no_metadata_does_not_keep_the_owner_from_an_election` was seen to fail without the fix.

**The cost.** If that heir also has an `add` that has been running for over 5 s, it can draw the owner's clients away until the owner's next `add`. No acknowledged write depends on that.
