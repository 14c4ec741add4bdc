# denial-with-kafkas-escapes-does-not-bind

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A DENY did not bind a subject with `=` or `#` in a value, which Java escapes.

**The cause.** [Kafka's spelling](denial-by-kafkas-name-for-a-certificate-does-not-bind.md) was read only where it had an attribute in bytes.

**The fix.** It is also read where it has an escape.

**The tests.** The case `denial-with-kafkas-escapes-does-not-bind`, which failed before.

**The cost.** None that a user meets.
