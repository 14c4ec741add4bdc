# read-seek-is-lost-in-a-promotion

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A group at 500 was set back while no cut could come, and the mirror read that. After a forced promotion the group stood at 500, and skipped the work that it was to do again. Release 0.4.0 had kept such a seek.

**The cause.** Since 0.5.0 every commit waited for a cut, also one that went back, though that needs no output.

**The fix.** A cut that waits or fails writes the commits that have gone back, and reads the source's again each second while it waits (`mirror/src/session/rewinds.rs`). It keeps the earlier of the two for its own end. A loop beside the cuts was turned down: its slow reading would pass for a seek once a later cut had been written. Before a term's first cut such a commit names the cut 0, under which a coordinator only lowers.

[A seek that the mirror never reads](unseen-rewind-passes-for-progress.md) is still lost.

**The test.** The case of this name. It replaces one that demanded the 500.

**The cost.** While a cut waits, the groups of both sides are read about once a second. Before cluster version 13, a mirror that has had no cut since its start writes nothing.
