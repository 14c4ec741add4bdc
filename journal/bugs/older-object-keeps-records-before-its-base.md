# older-object-keeps-records-before-its-base

**Status:** fixed. **Kind:** E.

**Found by:** reading the code, along with [the same bug of new objects](record-deleted-before-its-upload-is-never-erased.md).

**How it showed.** DeleteRecords cut a batch before 0.3.0 uploaded it. After the upgrade, and three times the deadline, the deleted record was in the object.

**The cause.** `Listing::cut_by` went by the name, whose base is the start.

**The fix.** A sweep reads the first offset of an object that begins at the start. If that is lower, and the object is from before cluster version 11, it is erased like any that is cut. Its new form has the same base, so an upload now outranks its own erasure until that has been checked.

**The tests.** The case.

**The cost.** One get of eight bytes for each sweep. If it fails, the sweep goes on, and the next one looks again.
