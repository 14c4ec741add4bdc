# large-group-cannot-be-restored

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

- `large-group-cannot-be-restored`: One group commits 9,000 offsets with 4,000 bytes of metadata, a thousand at a time. A backup succeeds, and is restored into a new cluster. On 0.3.0 it says: "two restores failed (error: cannot commit for the group "g": at this cluster, the connection broke (unexpected end of file)), and a write gets error 44"

- **Cause.** `Cluster::commit` in `mirror/src/commits.rs` sends a whole group in one OffsetCommit. The broker closes a request over 32 MiB.
- **Fix.** Commit in pieces.

**Fix:** Commits are written 2,000 at a time.

The cases above are its tests.
