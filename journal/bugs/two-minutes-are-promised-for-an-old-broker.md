# two-minutes-are-promised-for-an-old-broker

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Amid an upgrade a broker of 0.3.0 was cut off. `shoal user delete` said that the user could write there "for two minutes at most". It still could after 130 s. No release said this.

**The cause.** 0.3.0 has no [lease on rights](../lease-on-rights.md), and the answer took no account of versions.

**The fix.** Below cluster version 11 the answer is "until a broker hears of it or is stopped". The manual names the exception.

**The tests.** The case, and `two_minutes_are_promised_only_once_every_broker_has_the_lease`.

**The cost.** Until the version is raised, the answer promises less than upgraded brokers do.
