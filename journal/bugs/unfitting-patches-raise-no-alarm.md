# unfitting-patches-raise-no-alarm

**Status:** fixed. **Kind:** C.

**Found by:** the first seeds that gave up a record of a compacted partition (`sim/src/chaos/holes.rs`), in five of 1,000.

**How it showed.** One record was damaged in every copy. Readers stopped there, no alarm came, and the record could not be given up. In one seed it was, but a follower kept its damage for good.

**The cause.** The leader's damage began with a gap, for which a follower had records. The leader had purged further than that follower had compacted, so it refused them, lest a deleted key come back. A damaged log is not compacted, so that never changed.
Each refused patch began the wait for the alarm anew. In the same way a follower refused the empty batches of a leader that had purged further.

**The fix** (`replication/src/damage.rs`). A damaged follower whose patch does not fit counts as lacking those offsets. If they are then given up, [its records are set aside](../generations.md). What has been given up fits any log.

**The test** is those seeds.
