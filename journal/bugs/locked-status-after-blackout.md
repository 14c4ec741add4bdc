# locked-status-after-blackout

**Status:** open, no time. **Kind:** E.

**What is left:** With `--sasl`, a broker that has restarted and finds no controller hangs up on every user but `admin`, so nobody else can ask `shoal status` whom it waits for. Nothing is lost. Keep `SHOAL_ADMIN_PASSWORD`, start that broker with it again, or read the broker's log. The case of this name is expected to fail.

**Met:** in one fault.

**Found by:** an independent check of the operator's tools, at `4cce615`.

**The cause.** Until it has registered, a broker does not judge by the users on its disk, which may be old. That is on purpose: a deleted user would get in, and a new one would be refused, on which clients give up for good.

**What could be tried.** Such a login could be admitted for the status alone, until the broker has registered. That shows the names of topics to a user whose right may have been taken back, and it was not built. The command's error and [security.md](../../docs/security.md) now name the cause, which is no fix.
