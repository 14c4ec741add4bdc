# standby-still-deletes-input-whose-output-it-lacks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** After a forced promotion, a standby had none of 100 orders that it had copied, and none of their invoices.

**The cause.** There were two ways around [the first fix](standby-deletes-input-whose-output-it-lacks.md). A deletion that passed the copy's end was repeated at once. And `--once` deleted though the output's commit marker was still to come.

**The fix.** [One rule for all copies](../copies-and-deletions.md). The copy goes on behind the hole and keeps what it had. `--once` takes new ends if a deletion overtakes it, and deletes nothing while a marker may be under way.

**The tests.** `single-copy-deletes-all-input-whose-output-it-lacks`, `restarted-mirror-deletes-input-whose-output-it-lacks`, `single-copy-deletes-input-whose-output-lacks-its-marker`, `standby-deletes-input-once-it-has-the-output`, and `neither_time_nor_a_hole_makes_a_flow_delete`.

**The cost.** A standby may have a hole until it has caught up. A forced promotion then names the topic, and ends with 1. `--once` waits up to 5 s more for open transactions.

[A hole that is too small](small-hole-deletes-input-early.md) is left.
