# restore-lets-a-producer-make-its-topic

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

- `restore-lets-a-producer-make-its-topic`: N75, M7. The old cluster made topics on first use. Its producer is already trying the new one. The control lacks that setting. On 0.3.0 it says: "20 writes are taken from offset 0 on, and the restore says: error: topic trips exists here already, and is no copy: delete it here, or add --exclude trips"

**Cause.** `Store::restore` writes the settings before it makes the topics. **Fix.** Write that setting last.

**Fix:** That setting is restored after the topics are made.

The cases above are its tests.
