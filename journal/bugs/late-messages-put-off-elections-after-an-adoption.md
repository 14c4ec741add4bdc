# late-messages-put-off-elections-after-an-adoption

**Status:** open, not reproduced. **Kind:** C.

**Feature:** failover. **Title:** Late messages can put off every election after an adoption.

**What is left:** After `shoal adopt`, late messages of the former processes can put off every election.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Seed 5010288 replays at `88dcde9e`. See [the seeds of 0.5.0](../seeds-of-0.5.0.md).
