# record-deleted-before-its-upload-is-never-erased

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the erasure of objects, before its release.

**How it showed.** DeleteRecords cut a batch that was not yet uploaded. After three times the deadline, the deleted record was in the object.

**The cause.** The upload took the whole batch, but named the object by the start. So no erasure took it for cut.

**The fix.** Every upload takes the records before its base out of its first batch, as only an erasure's did. [What 0.3.0 has uploaded so](older-object-keeps-records-before-its-base.md) was mended later.

**The tests.** The case of this name, and the script `a_record_that_is_deleted_before_its_batch_is_uploaded_never_reaches_the_store`.
