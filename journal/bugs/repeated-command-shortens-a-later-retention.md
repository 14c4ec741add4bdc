# repeated-command-shortens-a-later-retention

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `repeated-command-shortens-a-later-retention` the answer to `shoal topic set` is lost, and a longer retention is then confirmed. The command set its value again, and all 100 records expired.

**The cause.** Shoal's client repeated a change after any error that might pass.

**The fix.** A change of settings, quotas, passwords, ACLs or offsets, and a drain, is repeated only while it is known to have done nothing: it was never sent, or its refusal says so.
Otherwise the command fails, and says that the change may have taken effect. Comparing values before a repeat would not do, since the later change may have restored the old one.

**The tests.** The case, and `crates/shoal/tests/processes/lost_answers.rs`.

**The cost.** Such a command fails if its broker or the controller does while it waits for the answer.
