# right-password-called-wrong

**Status:** fixed. **Kind:** B.

**Found by:** an independent check.

An independent check blacked out a locked cluster. A broker that had restarted and had found no controller yet answered the right password of any user but `admin` with SASL_AUTHENTICATION_FAILED, 153 times in one storm.
Clients do not retry that error. The broker had no metadata yet, and took every user for an unknown one.

Until it has registered, it now hangs up on such a login, and clients try again (`api/src/security/login.rs`). `login::a_broker_that_knows_no_users_yet_calls_no_password_wrong_…` shows it, and failed without the fix. It cost nothing.

A broker that has registered judges by what it has heard, as Kafka's does. So it still refuses a password that was set a moment ago, or [while it was cut off](cut-off-broker-keeps-acls.md).
