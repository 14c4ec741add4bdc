# backup-of-a-standby-may-tear-a-transaction

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A backup of a standby may hold a transaction in part, and still end with 0.

**Met:** in one fault.

**Found by:** a reading of the code.

A backup cannot hold a mirror's markers back as it does a coordinator's commits.

**What failed.** c37503a6 failed each backup of a standby that had a doubt about a transaction. Beside long transactions [none then succeeded](standby-beside-long-transactions-gets-no-backup.md).
