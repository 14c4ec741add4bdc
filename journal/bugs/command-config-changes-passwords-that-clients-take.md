# command-config-changes-passwords-that-clients-take

**Status:** open, no time. **Kind:** E.

**Feature:** admin. **Title:** `--command-config` changes passwords.

**What is left:** `--command-config` misreads a password of librdkafka's with an umlaut or a backslash.

**Met:** in one fault.

**Test:** `command-config-changes-passwords-that-clients-take`.

**Found by:** an independent check of 0.5.0.

**How it showed.** librdkafka logged in with the same file, and the command said "invalid username or password". It breaks Q51.

**The cause,** by reading. Every file is read as Java's, and JAAS's quotes as a shell's.

**A fix to try.** Read each file as its own tool does.
