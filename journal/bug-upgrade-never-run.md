# upgrade-never-run

**Status:** open, no time. **Kind:** E.

**What is left:** No cluster of mixed versions has been run, and an older broker exits on a record that it does not know. Upgrade all brokers together. No test is marked for this.

Brokers do not agree on a version before the controller writes a new kind of record. No fix was tried in this round.
