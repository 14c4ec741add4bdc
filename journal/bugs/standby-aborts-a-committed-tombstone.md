# standby-aborts-a-committed-tombstone

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fix that had brought it.

**How it showed.** The copy had a transaction's tombstone without its marker. Both were purged at the source, the mirror aborted it, and the key came back.

**The cause.** [The rule](../overtaken-copies.md) that an abort is right for whatever has vanished forgot that tombstones vanish too.

**The fix.** A transaction that only deletes keys which the source no longer has is committed. One with values too may have been aborted, and is treated
[like a tombstone that was missed](overtaken-mirror-must-be-made-again.md).

**The tests.** The case.
