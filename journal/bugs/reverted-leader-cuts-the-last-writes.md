# reverted-leader-cuts-the-last-writes

**Status:** fixed. **Kind:** A.

**The bug,** only with the setting `one.round.acks.enable`: A follower whose machine is put back to a snapshot with its memory may be elected before anybody notices. If its leader failed within about 30 ms of the only writes that it lacks, and no other copy of those can lead in its place,
they leave the log with no alarm. That is so if that copy is demoted, damaged, full or behind with deletions, or has restarted and been replaced meanwhile. They are set aside as `.unconfirmed`, unless its disk is full.

**Found by:** reading, while [one round](../one-round.md) was built. It is that design's price.

With two rounds the holder knows that those writes are committed. If it is in sync the reverted leader then yields to it, whatever its state, as `a_reverted_leader_yields_to_a_full_holder` shows. Otherwise it sets them aside with an alarm.

With one round it cannot tell them from writes that nobody acknowledged, which any crash of a leader can leave. A leader therefore makes way for it, but only if it can lead. Nor does a leader once a third replica has
joined it without those writes. A holder that was dropped meanwhile then cuts them, and keeps no file.

Neither of these was tried:

- **To wait** until the holder can lead, or is dropped. A partition of two copies would then take no writes after an ordinary crash, for as long as the crashed broker is demoted.
- **To raise the alarm** for every such cut. It would be false after ordinary crashes, with no operator involved.

**The fix** is that one round is gone. [No rule can close the whole kind](../one-round.md#why-it-was-removed) while a write takes one round.
