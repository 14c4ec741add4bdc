# follower-leaves-as-its-leader-is-demoted

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** A healthy follower can leave an ISR as its leader is demoted.

**What is left:** A healthy follower once left an ISR as its leader was demoted.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is untraced. See [the tail of a rack's loss](../rack-loss-tail.md).
