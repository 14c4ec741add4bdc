# held-commit-drops-a-later-transactions-offsets

**Status:** open, no time. **Kind:** B.

**What is left:** A plain commit that the broker holds back can erase the offsets of a later transaction, whose input is then processed twice.

**Met:** in one fault.

**Test:** `held-commit-drops-a-later-transactions-offsets`.

**Found by:** a second independent check of 0.3.0.

**Promise:** X3 (also N48). **Kind:** a committed transaction's offsets are lost, so a successor would redo its input.

**What it takes:** plain use, no fault. A stock librdkafka member commits offset n asynchronously. 15 ms later it commits n + 1 in a transaction, which is confirmed. The group has n. The case checks the offsets; it does not read the output.

**Cause (by reading):** the plain commit waits in `Fenced` for the broker's probe. TxnOffsetCommit passes it, since `committed_by` (`groups/src/fenced.rs`) and `Group::doubt` know only plain commits. The plain commit is then decided, and `pending.drop_partitions` (`group.rs`) erases pending offsets that arrived after it.

That last step is the one in the known `late-plain-commit-drops-a-transactions-offsets`. But here no request is late or given up, so a gate against late requests would not mend it.

**Repeats:** 3 of 3 rounds, in one run. There was no time for a second run.

**Control:** 0.7 s in place of 15 ms. It held (one run).
