# lease-uses-up-the-wait-for-the-disk

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the promises, at `4cce615`. The audit of seed 950301 failed `acknowledged_records_are_served` in 2 of 6,226 fetches, probably by this.

**How it showed.** Both followers stalled for 1.8 s. A fetch of acknowledged records that had left memory was then answered with no error and no records. The next fetch got them.

**The cause.** A fetch waits for its leader's lease before it reads. Its wait for the disk ended a second after its own time, which had passed by then.

**The fix.** The disk's second counts from the first cold read, whatever came before.

**The tests.** `fetch::old_records_come_from_disk_even_after_a_slow_renewal_of_the_lease`, and the case of this name. Both fail without the fix.

**The cost.** A fetch that meets both a slow lease and a slow disk may take up to a second longer than the lease took.
