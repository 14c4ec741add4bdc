# monitor-hides-a-moved-transactional-group

**Status:** fixed. **Kind:** A.

**Found by:** a reading of the code.

**How it showed.** A monitor asked for a partition's commit while the mirror was away. A program that keeps its own position then committed 101 in a transaction. After the forced promotion it went on there, with none of its 100 invoices.

**The cause.** A safe commit ends only if [the committer's own connection was given it](monitor-makes-a-moved-group-skip-work.md). A transaction's commit does not come over its consumer's connection, so any reader counted for it.

**The fix.** Only the connection of the member that the transaction names counts.

**The tests.** The case, and `transactional-member-that-began-at-its-safe-commit-stays` for the other side.

**The cost.** A transaction that names no member shows nothing. If one commits at a standby before a forced promotion, its group goes back to the safe commit, and repeats that work.

**What failed.** At first the connection over which the member had joined counted. With the new protocol librdkafka reconnects while its request for the commit is held, so that of its last heartbeat counts there.
