# killed-backup-leaves-a-part-of-an-object

**Status:** fixed. **Kind:** E.

**Found by:** reading, beside [killed-upload-outlasts-its-topic](killed-upload-outlasts-its-topic.md).

**How it showed.** Files named `KEY#1`, as a killed put leaves them in a folder, outlasted every pruning.

**The cause.** No listing shows them.

**The fix.** Pruning removes them by the rule for objects: those of backups that are older than all that it keeps.

**The tests.** The case, which plants such files, and one of a backup under way that must stay.
