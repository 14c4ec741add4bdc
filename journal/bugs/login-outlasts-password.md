# login-outlasts-password

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, by reading.

Found by reading: a login that had begun was judged by the old password for up to 10 s after a change.

A login now succeeds only if the credential that it was checked against is still the user's (`api/src/security/login.rs`). The test is `a_login_that_has_begun_fails_if_the_password_changes`, for SCRAM and PLAIN,
and it failed without that. It cost nothing.
