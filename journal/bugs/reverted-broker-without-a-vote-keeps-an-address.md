# reverted-broker-without-a-vote-keeps-an-address

**Status:** open, not reproduced. **Kind:** E.

**Feature:** failover. **Title:** A reverted machine can keep another broker's floating address.

**What is left:** If a broker without a vote is put back with its memory to when it held another's floating address through a hook, that address can stay on its machine. Remove it by hand, and take snapshots without memory.

**Met:** in rare faults.

**Found by:** the authors, in reading what [the fix for voters](reverted-machine-keeps-a-floating-address.md) leaves. In two scripts the holder turned out to be a voter.

**A fix to try.** Let a new run look for every address of the cluster on its own machine, as it does for its own.
