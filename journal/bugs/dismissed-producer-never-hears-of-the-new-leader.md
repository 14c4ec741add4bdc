# dismissed-producer-never-hears-of-the-new-leader

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** Librdkafka wrote with `acks=0` above its quota, and a leader moved. It dropped 2,916 of 3,250 records, where 0.3.0 dropped 64.

**The cause.** [The hang-up waited](failed-unawaited-write-drops-those-behind-it.md) for an empty socket or 32 MiB, which takes minutes under a quota.

**The fix.** It first waited for a second at most. The client is now [told at once](held-back-unawaited-writes-are-dropped.md).

**The test.** The case of this name.
