# long-probation

**Status:** fixed. **Kind:** E.

A broker that froze again and again waited up to 32 s before it could serve, even as a partition's only replica. Its probation doubled with each fence.

[The health record](calm.md) caps a fenced broker's probation at 8 s. That was done before this entry, which only confirms it: the case holds. We did not write a test of the cap, or see one fail without it.
