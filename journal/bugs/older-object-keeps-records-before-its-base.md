# older-object-keeps-records-before-its-base

**Status:** open, no time. **Kind:** E.

**What is left:** If DeleteRecords cut a batch before 0.3.0 uploaded it, the deleted records of that batch stay in the object until the start moves again.

**Met:** in rare faults.

**Test:** `older-object-keeps-records-before-its-base`.

**Found by:** reading the code, along with [the same bug of new objects](record-deleted-before-its-upload-is-never-erased.md).

**Cause:** `Listing::cut_by` goes by the name, whose base is the start.

**A fix to try:** Each leader reads the first header of an object that begins at the start, once.
