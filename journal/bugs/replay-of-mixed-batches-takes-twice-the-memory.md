# replay-of-mixed-batches-takes-twice-the-memory

**Status:** open, no time. **Kind:** E.

**What is left:** A replay of small and large batches from the object store takes twice the stated memory.

**Met:** in one fault.

**Test:** `replay-of-mixed-batches-takes-twice-the-memory`.

**Found by:** an independent check of 0.3.0.

- `replay-of-mixed-batches-takes-twice-the-memory`: One consumer reads 700 MB in 300 partitions from the store. Batches have 3.5 KB, and one in 60 has 5 KB. In the control all have 5 KB. On 0.3.0 it says: "the broker took 752 MiB more, where 256 and 128 are promised"

- **Cause.** `Block::read` in `tier/src/object.rs` copies small batches and shares large ones. One shared batch keeps the whole load in memory, beside the copies.
  `Cache::insert` counts only the pieces' lengths.
- **Fix.** Copy all of a load's batches or none, or count the load that a block keeps.

No fix has been tried.
