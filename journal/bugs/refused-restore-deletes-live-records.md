# refused-restore-deletes-live-records

**Status:** open, no time. **Kind:** A.

**What is left:** A restore that is refused has already put old settings back, such as a shorter retention.

**Met:** in one fault.

**Test:** `refused-restore-deletes-live-records`.

**Found by:** an independent check of 0.3.0.

- `refused-restore-deletes-live-records`: N4. The restored cluster is given a longer retention, and takes writes. The restore is then run once more, and is refused. On 0.3.0 it says: "0 of 200 records are left, with [['log.retention.ms', '20000']], after a restore that ended with 1: error: t-0 has been restored before, and differs from this backup; delete the topic first"

**Cause.** `Store::restore` writes the settings and carries out the plan before it compares the promoted topics' ends. By the code, deleted users, ACLs and topics come back too.

**Fix.** Make every check first. Write no settings or access once any topic is promoted.

No fix has been tried.
