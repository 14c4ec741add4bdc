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

A test of transactions showed that [librdkafka's transactional producer hangs after a blackout](bugs/librdkafka-hangs-after-a-blackout.md). The audit misses that, since it restarts its applications.

## The runs

Each was made once, on debug builds, at median load averages of 35 to 142. T is `--transactions`, S `--tiering`, and U an upgrade from cluster version 9. A run under ten minutes leaves up to eight of the older checks without cases.

| Tool | Commit | Seed | Brokers | Minutes | With | Result |
|---|---|--:|--:|--:|---|---|
| audit | `d8159e08` | 510001 | 6 | 10 | | All 47 held |
| storm | `7e2e1bec` | 510002 | 6 | 3, and drills | | Passed |
| audit | `1f34f705` | 510003 | 3 | 1 | T | **Readers got errors** |
| audit | `f7e0bced` | 510004 | 3 | 3 | T, U | **Readers got errors, and a consumer in a rack fell silent** |
| audit | `7e2e1bec` | 510005 | 3 | 7 | | None broken |
| audit | `e3166ced` | 510006 | 6 | 7 | T | None broken |
| audit | not noted | 510007 | 3 | 2 | T, S | Made no topics, by its own mistake |
| audit | `9e2eb9c0` | 510008 | 3 | 2 | T, S | Two checks misjudged a deleted topic |
| audit | `2e6e3dc2`, which is 0.2.0 but for its number | 510009 | 3 | 5 | | None broken |
| audit | `ec0091c4` | 510010 | 6 | 10 | T, S, U | All 69 held |
| storm | `ec0091c4` | 510011 | 6 | 2, and drills | `--tiered` | Passed |
| audit | `84581d28` | 510012 | 3 | 8 | T, S, no lone rounds | None broken |
| audit | `6833ef5e` | 510013 | 3 | 5 | T, S, `--rot`, `--flood 20000` | None broken |
| audit | `c6690c6b` | 510014 | 3 | 1.5 | T, S, `--short`, `--flood 20000` | All 38 held |
| **audit** | `c13ccf09` | 520001 | 6 | 30 | T, S, U from `2e6e3dc2`, `--flood 4000 --rate 50` | All 69 held |
| **storm** | `c13ccf09` | 520002 | 6 | 4, and drills | `--tiered --locked` | Passed |

The source of `c13ccf09` differs from that of the frozen `edeec641` only in its version number. The 26 cases ran on `edeec641`. A run of all cases on a release build of `c13ccf09` was stopped after 46, to spare the machine: 43 had held, and three had failed as expected.

In the last audit the brokers' I/O threads worked in 1,164 seconds, counted for each broker. Of its 16,409 late or repeated requests, one write of the older flow was answered with UNKNOWN_SERVER_ERROR. It harmed nothing that the checks see.
A broker gives that error only for a batch that may be the retry of one which it can no longer compare, and that run had a flood of producers, which evicts others. The case `late-write-of-an-evicted-producer` gets the same answer
in that way, and the record is stored once. That is [as promised](../docs/guarantees.md#2-offsets-are-dense-and-only-grow). That the audit's write met an eviction is inferred, since its record was not looked at again.

## Wrong guesses

- The first tiered run made no topic, since it set `remote.copy.lag.ms`, which Shoal refuses. Its checks had no cases, and so did not pass.
- The next broke `views_never_go_back` and `one_order_of_changes`, by a topic that it deleted and made again. Those checks were written for runs that delete none. They now pass over that one topic,
  whose lives `a_tiered_topic_begins_empty` judges. The storm checks epochs across a topic's lives.
- We expected the seam to break under a move with an open transaction, and the loss of every disk to bring back deleted or aborted records. Neither did.
