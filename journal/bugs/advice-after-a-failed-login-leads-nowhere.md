# advice-after-a-failed-login-leads-nowhere

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** The log advised `shoal user set --mechanism`, which chooses how the command itself logs in, and named the user, against docs/security.md. A password without a user failed after 15 s, with a link to a TLS library's manual.

**The fix.** The line advises `--logs-in-by`, and names nobody. `user set` says which mechanisms the user now has. A command with no user and no certificate first asks which mechanisms the listener offers, and stops if there are any. That costs it one round trip.

**The tests.** The case of this name.
