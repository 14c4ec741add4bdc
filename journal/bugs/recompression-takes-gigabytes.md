# recompression-takes-gigabytes

**Status:** open, no time. **Kind:** C.

**What is left:** Recompression with zstd at level 22 can take gigabytes.

**Met:** under attack.

**Test:** `recompression-takes-gigabytes`.

**Found by:** an independent check of 0.3.0.

- `recompression-takes-gigabytes`: A topic has compression.type=zstd at level 22. Three connections each send one gzip batch of 65 kB, which holds 63 MiB of zeros. On 0.3.0 it says: "three requests of 64 kB took the broker to 2386 MB"

- **Cause.** `Compression::deflate` in `records/src/codec.rs` lets zstd size its tables by the input. Nothing counts that memory.
- **Fix.** Cap the window and the tables. `Recompression::run` has no limit on its time either.

No fix has been tried.
