# refused-restore-deletes-live-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `refused-restore-deletes-live-records`: N4. The restored cluster is given a longer retention, and takes writes. The restore is then run once more, and is refused. On 0.3.0 it says: "0 of 200 records are left, with [['log.retention.ms', '20000']], after a restore that ended with 1: error: t-0 has been restored before, and differs from this backup; delete the topic first"

**The cause.** The restore wrote the settings before it compared the promoted topics' ends.

**The fix.** Every check comes before the first change, and a cluster that is in use keeps its settings and rights. Each change of ACLs, users, configs, settings or quotas names the set of promoted topics under which it was planned. The broker, after a read index, refuses it under any other, however long the tool was paused.

**The tests.** The case, and `crates/api/tests/api/mirrored.rs`.
