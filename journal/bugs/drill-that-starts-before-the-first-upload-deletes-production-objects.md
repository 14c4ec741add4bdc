# drill-that-starts-before-the-first-upload-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of [an earlier fix](drill-of-backups-without-a-store-passes-for-the-owner.md), before its release.

**How it showed.** Production ran 0.3.0, and had uploaded nothing when a drill adopted its backups. It then uploaded, the drill deleted the topic, and production read 0 of 200 records.

**The cause.** Any cluster took a store without cards or records. But an original below cluster version 11 writes no cards.

**The fix.** A cluster that branched below version 11 always needs a deed.

**The tests.** The case of this name.
