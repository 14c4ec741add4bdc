# erasure-that-cannot-delete-copies-without-end

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the erasure of objects, before its release.

**How it showed.** A store took puts, but its deletions failed. After one DeleteRecords, 1 object became 11 in 100 s.

**The cause.** Each attempt wrote the object again under a new name, and then failed to delete the old one.

**The fix.** An attempt that finds several forms of an object reads the newest. If all of that is sound, it only deletes the others, even if the start has moved on. A form still goes only for a later one that was read back, so two leaders cannot delete each other's last copy. Deleting the earlier attempts first would allow just that.

**The tests.** The case of this name.

**The cost.** Each attempt reads the copy again.
