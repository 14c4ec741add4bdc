# name-stays-held-after-its-broker-is-back

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `name-stays-held-after-its-broker-is-back`, a broker started once at another address without its disk, and then returned with it. The name of its deleted topic stayed held for good. No release had this bug.

**The cause.** [The other run struck the broker from the hold](draining-frees-a-name-that-still-takes-writes.md), so no report could end it.

**The fix.** The member stays, and `Record::NameAwaitsDisk` names its disk. Only a run on that disk reports the deletion, is heard, or is excused by a drain. The disk that the broker's record expects would not do: it is forgotten once no replica is suspect.

**The tests.** The case, and `replacement-frees-a-name-that-still-takes-writes` for the opposite mistake.

**The cost.** A new record, in cluster version 11. Below that the member is still struck, and the name takes the override.
