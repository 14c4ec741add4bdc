# status-advises-a-reboot-that-stops-writes

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** With one of three brokers silent, the status said "Reboot other voters one at a time." It meant: if you must. Doing so stopped every write.

**The fix.** It says to restart no other broker, as the runbook does.

**The tests.** The snapshot in `crates/shoal/src/commands/status/tests.rs`.
