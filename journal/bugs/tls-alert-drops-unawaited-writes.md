# tls-alert-drops-unawaited-writes

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** Over TLS, one write with `acks=0` failed while a quota held back others. Of 100 sound writes that had reached the broker, 50 were stored. Without TLS all were.

**The cause.** The broker hangs up without TLS's goodbye, and OpenSSL 3 answers that with a fatal alert. `Tls::read` returned this error in place of what it had decrypted in the same read.

**The fix.** Any failure of a session is told after all that came before it, as its end already was. The broker still sends no goodbye, which would have averted only this one alert.

**The tests.** The case, and `a_failure_is_told_after_all_that_came_before_it`.

**The cost.** None.
