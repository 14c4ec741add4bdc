# advice-after-a-failed-login-leads-nowhere

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** The log advised `shoal user set --mechanism`, which chooses how the command itself logs in, and named the user, against docs/guides/security.md. A password without a user failed after 15 s, with a link to a TLS library's manual.

**The fix.** The line advises `--logs-in-by`, and names nobody. `user set` says which mechanisms the user now has. A command with no user and no certificate first asks which mechanisms the listener offers, which costs it one round trip. It stops if there are any, and a request without a login is hung up on.
The first attempt stopped on the offer alone, and `a_cluster_moves_to_tls_and_logins_one_broker_at_a_time` showed that a plain listener makes it too.

**The tests.** The case of this name.
