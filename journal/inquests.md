# A coordinator that has lost decisions never aborts on a guess

Once records of `__transaction_state` are given up, only the partitions know how a transaction ended. 0.4.0 asked those on record for their last markers, and aborted whatever that did not explain. So [transactions ended in part](bugs/given-up-transaction-state.md).
An independent check of 0.4.0 proposed the rule: find the marker of that number, wait for partitions without a leader, and leave the rest to an operator.

## The rules

The id's record stands still, and every partition's leader says what it has open of the producer, and which later markers. A leader finds those by reading its log backwards, in windows that grow eightfold.

| An open part | Gets |
|---|---|
| Is of a known transaction: pending offsets, or a partition that is open on record and lacks that marker | The outcome of that number's marker |
| Is of an epoch that one commit has ended (KIP-890) | That commit |
| May be of a commit that was found, or of another transaction | An operator |
| Has no marker anywhere | An operator. At first it was aborted if no marker could exist, [which was a guess](bugs/inquest-decides-on-a-guess.md). |

The markers go on record before they are sent, and the producer is fenced. `shoal transaction resolve` decides only the parts in doubt.

## What the proposal had left open

- **Whom to ask.** The coordinator cannot know "every partition where the producer has something open", since the lost records named them. So it asks all. That is about 6 bytes each way for each partition and id, and an idle id is asked about only when it is next used.
- **When.** 0.4.0 went by any open alarm. That is too wide for an inquest, which would fence every producer and wait for every offline partition. It is also too narrow, since an operator acknowledges the alarm while a broker is still away.
  An inquest now follows an override or a skip that is later than the id's record. We first counted an election without some copy too, if an alarm was open. Seed 434 showed that a blackout with `auto.gone.after.ms` and an unrelated alarm then left every open transaction to an operator. The doubt is kept in the record, so it outlasts a change of coordinator.
  Under any other alarm the old question remains as a spot check, and a marker that the log lacks begins an inquest.
- **A producer of which nothing is left.** Its leaders asked, and were told to abort. It now gets an id, `lost-producer-…`, by which it is listed and resolved like any other.
- **Groups keep no markers.** A commit may have reached only the group, and an abort would then lose the output of input that counts as consumed. So an id that uses a group aborts by itself only if that group still waits for the same transaction.
- **A marker has its transaction's epoch or the next.** So a commit of epoch 5 may have ended epoch 4, and then says nothing of batches of epoch 5. The search notes the epoch of the batches before each marker. Without that, Java 4's next transaction would always be in doubt.

## The cost

A log that has forgotten any last marker, as every compacted one with transactions may have, cannot rule a commit out. In such a cluster an open transaction without a marker needs an operator, where 0.4.0 aborted it.
Below cluster version 12 an inquest waits, and `shoal transaction describe` says so. An operator can still abort there. At first nobody could, and seeds 38 and 1167, which stay at version 11, left readers waiting for good.

The planted bugs are `inquest-aborts-without-a-marker`, `deleted-marker-passes-for-none` and `unknown-producer-is-aborted`.
