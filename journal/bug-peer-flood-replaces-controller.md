# peer-flood-replaces-controller

**Status:** open, no time. **Kind:** D.

**What is left:** A flood at the peer port may have the controller replaced on a machine that is short of cores. Keep that port behind a firewall. No test is marked for this.

It was seen in one of 16 runs of the fault test, on a machine that was far short of cores, and the cause is not known ([scheduler](scheduler.md#a-second-round)). Nine further runs, with over four times more work than cores, all passed. So there is no test that can be expected to fail, and no fix was tried.
