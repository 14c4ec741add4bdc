# seed-loses-an-uploaded-record-after-old-metadata

**Status:** not a bug. **Kind:** A.

**Found by:** the simulator's seed 107, at the commit "Answer a passed-on write within 5 s".

**How it showed.** After the disaster `OldMetadata`, `survivors.rs` found that a record which had been uploaded was no longer served.

**The trace,** at that commit. The cluster is of version 11. A partition moves to two other brokers, which upload offsets 322 to 423. All metadata then goes back to before the move, so the old replicas lead, and end at 322.
The leader finds the later objects, raises a loss alarm, and records that all from 322 on are to be set aside. All 11 objects are still in the store, and the later replicas have set their logs aside.

**The cause** was in the check. It allows for a forgotten move if an alarm is open and the record is in the store's folder `set-aside`. But a cluster below version 12 makes no such copies, and keeps the objects where they are.

**What is checked now.** Below version 12 the record must be in an object that the metadata says is to be set aside, and the alarm must be open as before. With only that changed, the seed passes at that commit.
