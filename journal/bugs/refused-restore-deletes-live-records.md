# refused-restore-deletes-live-records

**Status:** partly fixed. **Kind:** A.

**What is left:** A restore that is paused while another finishes can still put old settings back.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0.

- `refused-restore-deletes-live-records`: N4. The restored cluster is given a longer retention, and takes writes. The restore is then run once more, and is refused. On 0.3.0 it says: "0 of 200 records are left, with [['log.retention.ms', '20000']], after a restore that ended with 1: error: t-0 has been restored before, and differs from this backup; delete the topic first"

**Cause.** `Store::restore` writes the settings and carries out the plan before it compares the promoted topics' ends. By the code, deleted users, ACLs and topics come back too.

**Fix.** Make every check first. Write no settings or access once any topic is promoted.

**Fix:** Every check comes before the first change. Settings, rights and quotas are restored only while no topic is promoted. The brokers do not fence those changes, so this leaves out a restore that is paused after its checks while another one finishes.

The cases above are its tests.
