# needless-hang-ups

**Status:** open, no time. **Kind:** E.

**What is left:** The hang-ups that free a stuck transactional producer of librdkafka also hit healthy clients. One that is over its quota takes up to twice as long for a transaction. After one has died in a transaction, up to five idle connections of that library from its address are closed, which ends `kcat` on a cluster of one broker. Nothing is lost.

**Met:** in one fault.

**Found by:** [an independent check](../check-of-the-standby-and-hang-ups.md) of [the fix of a hang](librdkafka-hangs-after-a-blackout.md). The two cases of `needless_hang_ups.py` are expected to fail.

A throttled connection counts as idle, though its TxnOffsetCommit waits behind its writes. And nothing tells `HangUps` that a transaction has timed out, so it remembers the producer for an hour or two.
Sparing muted connections and forgetting at the time-out should mend them. Neither has been tried.
