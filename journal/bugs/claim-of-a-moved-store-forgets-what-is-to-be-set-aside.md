# claim-of-a-moved-store-forgets-what-is-to-be-set-aside

**Status:** fixed. **Kind:** A.

**Found by:** an independent check on real processes.

A cluster is recovered from backups, and finds later objects that wait to be set aside. It is then given a stale copy of the store. The claim said that the old store was no longer needed, and an event said that the objects had been set aside.

**Cause.** The claim verified only recorded offsets. And a leader ended its survey when the new store, which it could only read, had nothing to copy.

**Fix.** A survey ends only on a broker that may upload. The claim fails unless the new store has the first waiting object of each partition, or its receipt. No record lists the later ones, so a claim with any waiting never releases the old store.
An operator whose old store is gone acknowledges the loss alarms, and that check is then left out. The folder `set-aside` is the operator's to empty, so the claim says that it has not checked that.

**The test.** `claim-of-a-moved-store-forgets-what-is-to-be-set-aside`.
