# clone-uploads-into-productions-store

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the pulse, before its release.

**How it showed.** A clone started beside its running original, at other addresses, and was written to at once. It uploaded those records to production's folder, and production raised a false loss alarm.

**The cause.** A run could upload until it had seen a stranger's second beat, which takes up to 8 s. Only deletions waited until it held the store.

**The fix.** A run uploads nothing before it has felt the pulse. If that does not name its address, it also waits until it holds the store. [A clone at its original's addresses](clone-at-the-same-addresses-uploads-at-first.md) is not held up.

**The tests.** The case of this name.

**The cost.** After all brokers restart at new addresses, uploads begin 30 s later.
