# replay-of-mixed-batches-takes-twice-the-memory

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** A consumer read 700 MB from the object store, in batches of 3.5 kB with one of 5 kB in 60. The broker took 752 MiB more, where 384 are promised.

**The cause.** Small batches were copied and large ones shared. One shared batch kept its whole load alive, and the cache counted only the batches.

**The fix.** `Block::read` in `tier/src/object.rs` copies all.

**The tests.** The case of this name, and `no_batch_of_a_block_keeps_its_load_alive`.

**The cost.** One more copy of large batches, on the threads that read the store. We did not measure that.
