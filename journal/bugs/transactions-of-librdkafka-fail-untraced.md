# transactions-of-librdkafka-fail-untraced

**Status:** open, not reproduced. **Kind:** C.

**Feature:** transactions. **Title:** Transactions of librdkafka have hung or failed for no known reason.

**What is left:** Amid faults an abort of librdkafka has hung for 21 s, and two transactions got "Erroneous state".

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is untraced. See [the check of 0.5.0](../check-of-0.5.0.md). One more failed in an upgrade, with an error that was not captured.
