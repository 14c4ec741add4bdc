# An independent check of transactions, tiered topics, mirrors and an upgrade

The check wrote none of the brokers' code. It was built from the documents and from Kafka's protocol, before the features ran.

## How the audit was made to see them

| Question | What was chosen, and why |
|---|---|
| Change the audit's load, or add to it? | Three flags add to it. CI's first audit keeps its load and its seed, and every older check stays in force beside the new ones. |
| What of a commit whose answer never came? | Each transaction has a record in a topic that loses nothing. The last reading then tells its outcome, and it must be whole either way. The compacted topic is judged by that. |
| How to send late requests? | By hand, since no library will. In the newer flow any earlier write or EndTxn may come at any time. In the older one only what Kafka's protocol can tell apart does, or the check would demand the impossible. One case has the late abort on an old connection. |
| When is a reader stuck? | Plain records go into the same partitions, and the last stable offset is asked of each leader by hand, so that no client's back-off is measured. After 21 s without a fault (15, and the time-out) it must have passed all that is older. |
| Do the store's faults excuse anything? | No. They are kept off the list of faults, so a leader that moves or a write that waits because of the store breaks an older check. |
| Was a read really cold? | Only reads below the local start, as ListOffsets tells it, are counted as cases. |
| What should a tiered log hold? | One idempotent producer writes each, with rising timestamps. So the whole log follows from what was sent, even the part that was deleted before anyone read it. |

`doctor.py` plants a lie for each of the 22 new checks, and each caught its own. Six of the new cases were run with a consumer that reads uncommitted records, and all six failed.
The other cases have not been seen to fail.

## Found

| | How | What came of it |
|---|---|---|
| librdkafka's committed readers got "Message might be too large to fetch", 25 times in the first run of 85 s, with no fault needed. | The broker put empty batches in the place of aborted ones. An answer with nothing else makes librdkafka double its fetch size, and from the eleventh time report an error. No check looked at readers' errors: it showed only in the run's summary. | Such an answer now ends with a marker, and `committed_readers_meet_no_error` is a check. |
| [A consumer that names its rack fell silent](bugs/follower-that-leads-strands-consumers.md) after a plain restart. | One partition in one audit. A case with 576 pairs of consumer and partition showed it at the first restart. | Fixed, and the case runs in CI. |

Twenty-four stories then tried what a user or an operator might do, and none broke anything: `lab/cases/transactions.py`, `tiers.py` and `copies.py`.

## Wrong guesses

- The first tiered run made no topic, since it set `remote.copy.lag.ms`, which Shoal refuses. Its checks had no cases, and so did not pass.
- The next broke `views_never_go_back` and `one_order_of_changes`, by a topic that it deleted and made again. Those checks were written for runs that delete none. They now pass over that one topic,
  whose lives `a_tiered_topic_begins_empty` judges. The storm checks epochs across a topic's lives.
- We expected the seam to break under a move with an open transaction, and the loss of every disk to bring back deleted or aborted records. Neither did.
