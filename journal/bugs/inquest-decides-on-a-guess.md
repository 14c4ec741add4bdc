# inquest-decides-on-a-guess

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of [the inquest](../inquests.md) on real processes, before any release had it. Each history forces a leader for `__transaction_state`.

| How it showed | Cause |
|---|---|
| A committed part was aborted because the producer's next transaction had timed out. | An abort that raised an epoch was taken to end all of that epoch. In the explicit flow an epoch has many transactions. |
| The output of a commit was aborted, and its input's offset stayed. | A producer that had idled for 2 s was no longer on record as using its group, which keeps no markers. |
| `resolve commit` committed the records, and aborted the same transaction's offsets. | The offsets had the verdict "no marker can exist", and the records "in doubt". |
| `resolve commit` also committed the next transaction, which nobody had. | One word decided every part in doubt. |

**The fix.** The first three have one cause: an abort was concluded from the lack of a marker. Each could have had a narrower rule, as the first attempt had two. Instead a part now ends by itself only by its own transaction's marker.
For the fourth, a commit names its partitions, and the command refuses one word for several.

**The cost.** After such an override, every transaction that was open at that coordinator waits for `shoal transaction resolve`.

**The tests.** The five cases of `lab/cases/transactions/inquests.py`, `all_waits_for_an_operator_if_no_partition_has_a_marker` and `an_abort_that_has_raised_the_epoch_says_nothing_of_an_earlier_transaction_and_each_part_has_its_own_choice`.
