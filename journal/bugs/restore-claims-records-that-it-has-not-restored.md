# restore-claims-records-that-it-has-not-restored

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

- `restore-claims-records-that-it-has-not-restored`: N75. In a cluster that was once restored, records are deleted by mistake. The control deletes the whole topic. On 0.3.0 it says: "0 of 100 records are there, and the restore says: 1 topic with 1 partition: 0 new here, 1 promoted. To add: 0 ACLs and 0 users. Nothing will differ. Copied 0 B in 132.1ms. Restored backup 1-064fc256 of 2027-01-09T01:23:23Z, with 1.2 kB in 1"
- `restore-cannot-be-run-again-after-its-last-step`: M7. The backup has an open transaction. The restore is killed when some of its topics are promoted, and is run again 10 s later. On 0.3.0 it says: "585 topics refuse producers, and the restore says: error: a-0 has been restored before, and differs from this backup; delete the topic first"
- `resumed-restore-mixes-two-backups`: M7, N75. A restore is killed. The source deletes a key and makes its next backup, and the restore is run again. In the control the first had not begun. On 0.3.0 it says: "the restore succeeds, with a key that its backup does not have"

**Cause.** `Store::restore` does not know which backup a topic came from. **Fix.** Note that. Compare the starts too, and use the end at the promotion.

**Fix:** A restored topic notes its backup's name, after the ids of its source. A second run goes on with that backup, and refuses another. Promoted topics are compared by their starts too, with room for the markers of open transactions.

The cases above are its tests.
