# drill-joins-production

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

Backups were started at new addresses, with the same secret and a `--join` that named only each other, while one real broker was stopped. Its copy joined the real cluster and led partitions, and the real broker was refused.
A broker now [hears no sender whose address and join list are both unknown to it](../copied-folders.md#a-copy-beside-the-original). The case is `drill-stays-apart`.
