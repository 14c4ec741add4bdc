# command-config-changes-passwords-that-clients-take

**Status:** fixed. **Kind:** E.

**The bug,** in 0.5.0. `--command-config` misreads a password of librdkafka's with an umlaut or a backslash.

**Found by:** an independent check of 0.5.0.

**How it showed.** librdkafka logged in with the same file, and the command said "invalid username or password". It breaks Q51.

**The cause.** Every file was read as Java's, in Latin-1 and with escapes, and JAAS's quotes as a shell's.

**The fix.** A file with a name that only librdkafka has is read as UTF-8 lines without escapes. JAAS is cut as Java's `StreamTokenizer` cuts it.

**The test.** `a_password_is_what_the_files_own_client_takes_it_for`. The case of this name fails on 0.5.0.

**The cost.** Whoever doubled a backslash in `sasl.password` to suit 0.5.0 must undo that.
