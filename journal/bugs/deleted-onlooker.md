# deleted-onlooker

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A deleted user's old password still skipped the dashboard's throttle, and kept the HTTP thread hashing, so that `/livez` went unanswered. A header counted as familiar if it had ever begun a survey, and was hashed every time.

What is remembered now is a fingerprint of the password together with the credential that it fitted (`http/src/password_checks.rs`). It is not hashed again, and stops matching when the credential goes.
The test is `a_deleted_users_password_waits_like_any_guess`, which failed with a fingerprint of the password alone. The case failed, and holds. It cost nothing.
