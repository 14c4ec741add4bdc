# uploaded-records-are-given-up

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `uploaded-records-are-given-up` one byte changed in the only local copy of uploaded records. The status advised `unclean.record.skip.enable`, and 99 records were then skipped for good, although the store had them.

**The cause.** Damage was judged among the replicas only.

**The fix.** Uploaded offsets count as lost only if their object is known to be bad too. If no replica has mended the damage in 10 s, the leader reads the objects from its local start to the damage's end, and then moves the local start there.

**The tests.** The case, and the script `damage_to_the_only_local_copy_of_uploaded_records_costs_none_of_them`, in which the store is away at first.

**The cost.** Readers stop at the damage until those objects have been read. The sound records before it are then read from the store.
