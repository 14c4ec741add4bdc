# short-key-lets-a-stranger-end-the-broker

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** The provider listed an Ed25519 key of 31 bytes, and an unsigned token that named it ended the broker.

**The cause.** The library slices the key without a check.

**The fix.** A key of another length is left out when the set is read.

**The tests.** The case `short-key-lets-a-stranger-end-the-broker`, which failed before.

**The cost.** None that a user meets.
