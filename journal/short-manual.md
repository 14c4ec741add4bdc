# A short manual, in Kafka's terms

## The problem

Two independent checks of 0.4.0 read the manual as a newcomer would. It had 82,000 words in one folder, and never said "replication factor". Six pages said what is promised, and four fifths of the README were a list of bugs.
The guarantees alone had 8,700 words, in which the five promises stood among their rarest exceptions and the names of their tests.

## The layout

| Place | For | Words before the last rewrite | After it |
|---|---|--:|--:|
| `README.md`, `guarantees.md`, `limits.md` | What is promised, and where that ends | 9,200 | 6,600 |
| `known-issues.md` | Open bugs by feature, generated | 5,500 | 4,500 |
| `reference/` | Look-up, mostly generated | 15,400 | 12,400 |
| `internals/` | Why it works so | 4,200 | 3,300 |
| `guides/`, `performance/` | Tasks; today's figures | 42,800 | 22,400 |

The first row took in about 2,100 words of limits from the guides and the reference, and the internals 900. A test holds the sum to 55,000, and it was seen to fail at a lower figure.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do a promise's exceptions go? | Under it, as before; or all on one page | What a user can meet with one fault stays under the promise. Rollbacks, slow brokers, hostile clients and all sizes are in `limits.md`, so that each is found by its subject. |
| One budget, or one for each page? | | One. A budget for each page would fail on a new setting or bug, and invite packing. |
| How are the known issues ordered? | By likelihood, as before; or by feature | By feature, since a user asks "is tiering safe?". Each line still says how likely it is. A limit's two histories stay in its journal file, which saved about 1,100 words. |
| What does the README call a lesser bug? | Its file's name; or a title | A title. `sometimes-in-time` told a reader nothing. |
| How is the commands' page shortened? | Drop options; or drop repetition | Options that an earlier command has are only named, and lists replace 68 tables. It fell from 5,800 words to 4,100. Nearly all of that was the tables' bars and heads, which `wc -w` counts: the text itself lost only 240 words. |
| Do commands and metrics get Kafka's words too? | | No. Users have scripts and dashboards with `--copies` and `shoal_copies`. The glossary maps them. |

## The comparison of old and new

This covers the pages of the first four rows, against `aaeb6b86`. Their author made it, and no second reader has. Each old page was read again beside the new ones.
A script also listed every name in backquotes, error code, size, time and cited bug that the new manual no longer had anywhere.

**It found 19 things lost, which were put back.** Among them were the founders' and `shoal gone`'s conditions for a quorum, the 6 s after which a starved controller is replaced, the one case in which a damaged leader's loss raises no alarm,
the retriable error during a deletion, and the names of the quotas that are refused.

These left on purpose:

| What | Where it is now |
|---|---|
| The tests that hold each promise | [The list of promises](../lab/promises.md) names cases and fault tests. The simulator's scripts are named by subject. |
| A rare limit that was told both under its promise and as a known issue | Only in the known issues |
| The rules for lateness (six and fifteen times the median peer, 120 ms an answer, 25 ms forgiven a second) | [A calm cluster](calm.md), [one policy](one-health-policy.md) and the code. The manual keeps their effect. |
| The scheduler's shares of time, its pool for parsing, and the order of guessers | [The costs of requests](request-costs.md). The manual keeps each bound that a client can meet. |
| The epochs of a floating address, the pace of the write-ahead log, syncs within a turn | Their journal entries, and [the architecture](../ARCHITECTURE.md) |
| Which commands of each of Kafka's tools are tried | `crates/shoal/tests/processes/tools.rs` |

These figures stood only in the old guarantees. They are single runs of debug builds before 0.4.0, on a busy machine, or of the simulator.

- Beside one hostile client writes waited up to 1.5 s, and 4.8 s when 32 hostile connections shared the writer's address. With eight times more work than cores, one waited 18 s.
- Twelve addresses attacked each of three brokers. With decompression bombs, small writes waited up to 0.1 s and large compressed ones 2.2 s. With fetches of 60,000 partitions a write took up to 0.9 s.
- Beside a flood from 2,000 addresses a login took up to 4 s. Forty connections that sent 66 MB each took a broker to 1.5 GB.
- In the simulator, a broker whose link is far too narrow leads nothing after 1.3 to 1.9 s, one that stays very slow after 3 to 6 s, and one that stops for 150 ms every 2 s after 24 s.

## The promises' verdicts

They were of 0.4.0, with 95 broken. A script took each fixed bug out of its rows. That alone left 66 broken, which was **too kind**: nine limits are what remains of fixed bugs, and no row cited them.
With those and the four other open bugs that no row had, 79 are broken. The words of 22 promises had also changed since 0.4.0 with no note, so the list now names those that were narrowed, and marks a verdict that is older than its words.

## Wrong guesses

- The metrics' page was sorted by name, which made nonsense of every help that begins with "Those of them". It now keeps the order in which they are served.
- The guarantees and limits were meant to take 5,500 words. They take 6,300, since the tables of sizes moved there. The reference is shorter than its budget by more than that.
