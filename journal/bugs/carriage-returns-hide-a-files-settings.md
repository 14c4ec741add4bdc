# carriage-returns-hide-a-files-settings

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A settings file with bare carriage returns began with a comment, and then set `SHOAL_SASL=true`. The broker started without logins, and a stranger created a topic.

**The cause.** The whole file was read as one line, and so as a comment.

**The fix.** A carriage return ends a line too.

**The tests.** The case `carriage-returns-hide-a-files-settings`, which failed before.

**The cost.** None that a user meets.
