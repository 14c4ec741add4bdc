# killed-backup-leaves-a-part-of-an-object

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A backup to a folder that is killed may leave a file `KEY#1` with records, which no pruning removes.

**Met:** in one fault.

**Found by:** reading, beside [killed-upload-outlasts-its-topic](killed-upload-outlasts-its-topic.md).

**A fix to try:** `Bucket::discard_unfinished`, when no other backup runs.
