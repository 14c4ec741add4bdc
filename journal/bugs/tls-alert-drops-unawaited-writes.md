# tls-alert-drops-unawaited-writes

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix of [held-back-unawaited-writes-are-dropped](held-back-unawaited-writes-are-dropped.md).

**How it showed.** Over TLS, one of a client's writes with `acks=0` failed while a quota held back the rest. Of 100 sound ones that had reached the broker, 50 were stored.

**The cause.** OpenSSL 3 answers the broker's hang-up with a fatal alert. A read that met a failure gave that in place of all that it had decrypted before.

**The fix.** Any failure of a session is told after the bytes that came before it, as a goodbye is (`server/src/net/tls.rs`). To say goodbye before hanging up would have prevented only this one alert, and was not added.

**The tests.** The case, and `a_failure_is_told_after_all_that_was_decrypted_before_it`.

**The cost.** None.
