# An independent check of every promise, before release 0.3.0

The release must give each promise a verdict. Some had no check from outside, and about 300 cases had not run since transactions, tiering and I/O threads came in. The check wrote none of the brokers' code.

## What was missing

Most rows of [the list](../lab/promises.md) that said "not checked" were only out of date. The real gaps were a move from a real Kafka, promotion, restores, the way back from an upgrade, a new secret,
retried commits, topic configs, fetch sizes and the scrub's period. There are now 25 more cases, in which a user follows the guides.
A test demands that each case which the list names exists.

A wrapper that made `shoal` lie, by forcing a promotion or leaving out users, failed 17 of them, three of those in their steps and not by their verdicts. Two more failed on builds that had the bug. Six have not been seen to fail.

| Found | What came of it |
|---|---|
| After a damaged object, `shoal restore --exclude` refused the cluster, although the guide advises it. | Fixed: `damaged-backup-is-named` |
| A scrub period under five minutes was ignored until the first pass. | Fixed: `scrub-keeps-its-period` |
| Eight [planted bugs](planted-bugs.md#before-release-030) had rotted, and two get through. | The eight were rewritten. |

We expected a restore to trip over configs that had become stricter than their records, and over producer ids that are given out again. Neither happened. We also expected rotten cases, and found none.

`cargo xtask long` now takes the names of its parts, and has the squall, `pairs` and `rebuilds` too. Only `long cases` was run through it. The audit, the storm and its siblings were started by hand, and `fresh` and `old-clusters` were not run by this check.

## Starvation, or a fault?

Other work kept the load average at 60 to 240 on 32 cores. No run was repeated to make it pass. Each failure was traced instead.

| Failure | The evidence | Verdict |
|---|---|---|
| Refusals took 10 s (610004). | The audit was starving that broker, on a core that the machine's other work shared. Its log has a turn of 3,770 ms with 10 ms of processor time. Nearly all answers came as the fault ended. | Starvation, but P28 was not kept. |
| A transaction timed out in a calm (610004). | Plain writes took 0.5 to 2 s at several brokers, and it made four in a row within its 6 s. | Starvation. All later long audits had release builds. |
| Full disks gave no newest record for 19 s (610004). | The leader had not been asked for it: a coin had chosen the first record ten times. | The probe was wrong. |
| A disk stayed full in `rebuilds` (610003). | A power cut came a second after the filler's removal. On a bare disk image, that brings the filler back unless the removal is synced. | The tool was wrong. |
| `other-contents-pass-for-a-retry` took no write. | Its leader was killed 60 ms after a blackout's election, and the log says that the partition was left without one. We infer that it had yet to vouch for its followers. | The guarantees allow that wait. |
| `nobody-demotes`, `overload-refuses-nothing` | The cores had no idle time. Both held in the first sweep. | Known limits. They make `long` fail on a busy machine. |

[Other readers judged](replaced-tests.md#before-release-030) the three changes of tests.

## Two audits failed

They ran at the same time, beside the storm, the cases, fresh seeds and the whole test suite. That was our mistake: we added the second audit and the cases of floods to a machine that was already full.
Their seeds and commits differ, yet all their failures lie in the same three minutes, as the load average rose from 200 to 283.

| Failure | The evidence |
|---|---|
| Java's writes of one record a batch expired after 120 s: 26,578 in one run and three in the other. | A probe's median wait rose from 25 ms to over 1.1 s in both runs. In the second we first suspected a stuck partition, since the three had the same replicas. But those kept a leader and two copies in sync, and went on growing, at times by under one record a second. Two others took only two a second, of the 14 that were offered. |
| The flood was not dense, once and in order. | Expired writes leave gaps in the numbers. Nine and six records were stored twice. That is [the known cost of a new epoch](#whose-duplicates). |
| It did not stay where it was acknowledged. | That check assumes that no write fails, and 2,391 and nine records were stored without an acknowledgement. We compared the rest one by one: all 13,819,695 and 5,970,815 were at their offsets. |
| A broker with 100 ms of delay failed `/readyz` 22 times. | Its log says that it was cut off from every peer. The record shows that the rig's own thread, starved, held its packets for up to 13.7 s. So the 503 was true. |
| A transaction timed out in a calm. | It took 9 s of its 6, when writes took 0.9 s in the median. |

So starvation fits all of it, but **these runs do not rule out that the brokers bear starvation worse than they did.** [Syncs within a turn](sync-in-the-turn.md) came just before, and the earlier audits below met load averages of 190 at most. To tell the load from the seed, the authors repeated 630001 once, with the same binary and flags, at a median load average of 34. All 69 checks held. That leaves the question about starvation open.

### Whose duplicates?

All fifteen lie in five partitions, three in a row in each. Each three come right behind a write of that partition which failed for its age. They were stored again in order, and acknowledged once, at the second offset.
That is what Java does when a write expires: it takes a new epoch, and numbers what is in flight anew. But the audit notes no producer's epoch, so its record alone cannot prove it.

We therefore gave Java 4.4 the flood's one-record batches and syncs of 120 to 250 ms, at `34771c17`, and read the stored batches by hand:

| `delivery.timeout.ms` | Failed, of 1,200 | Epochs | Stored twice | Twice in one epoch | Not where acknowledged |
|--:|--:|--:|--:|--:|--:|
| 1,500 | 160 | 13 | 2 | 0 | 0 |
| 200,000 | 0 | 1 | 0 | 0 | 0 |

The pair had the audit's pattern, and two epochs. So we count them as the client's.

## The runs

T is `--transactions`, S is tiering, and U an upgrade from 0.2.0. Every audit had `--flood 4000 --rate 100` or less. The brokers' code was frozen at `85e01652`, and `6d6a9fe8` has the one fix that followed.

| Tool | Commit | Seed | Brokers | Minutes | With | Result |
|---|---|--:|--:|--:|---|---|
| 306 cases | `c13ccf09`, `757a416d` | | | | | As expected |
| squall | `757a416d` | 610001 | 3 | 3 | | All 14 held |
| pairs | `757a416d` | 610002 | 6 | 2 | | Held |
| rebuilds | `757a416d` | 610003 | 6 | 2 | | **A disk stayed full.** With the tool mended, it held at `d836d0c8`. |
| audit | `81e6b160`, debug | 610004 | 6 | 10 | T, S, U | **3 of 69 broken** |
| storm | `bc50a887`, debug | 610005 | 6 | 3, and drills | S, logins | All 23 held |
| audit | `d836d0c8` | 610006 | 6 | 10 | T, S, U | All 69 held |
| `long cases` | `8c566fa7` | | | 16 | | **3 of 398 failed** |
| audit | `ada81a9d`, debug | 610007 | 3 | 1.5 | T, S, `--short` | All 38 held |
| squall | `85e01652` | 620003 | 3 | 5 | | **Failed:** 13 held, and that of SIGTERM had only one case |
| squall | `85e01652` | 620007 | 3 | 2 | Only restarts, for that check | All 14 held |
| pairs | `85e01652` | 620004 | 6 | 3 | | Held |
| rebuilds | `85e01652` | 620005 | 6 | 3 | | Held |
| audit | `85e01652` | 620006 | 3 | 5 | T, S, `--rot --short` | All 38 held |
| storm | `85e01652` | 620002 | 6 | 20, and drills | S, logins | All 23 held |
| 401 cases | `85e01652`, `6d6a9fe8` | | | | | **`nobody-demotes` failed.** So did an outdated copy of the audit log's case, whose present form held. |
| **audit** | `85e01652` | 620001 | 6 | 30 | T, S, U | **4 of 69 broken** |
| **audit** | `6d6a9fe8` | 630001 | 6 | 14 | T, S, U | **4 of 69 broken** |

The work on the release then went on. All but the cases now ran at a priority above the machine's other work, so these runs say nothing of starvation.

| Tool | Commit | Seed | Brokers | Minutes | With | Result |
|---|---|--:|--:|--:|---|---|
| audit | `d7ab2504` | 710001 | 6 | 10 | T, S, U | All 69 held |
| storm | `d7ab2504` | 710002 | 6 | 3, and drills | S, logins | All 23 held |
| audit | `76b55d30` | 710003 | 3 | 2.5 | T, S, `--rot --short --flood 20000` | All 38 held |
| pairs, rebuilds | `76b55d30` | 710004, 710005 | 6 | 2 each | | Held |
| 378 cases | `4f1c71df`, `33c86ba1` | | | | | As expected |
| audit | `33c86ba1` | 720001 | 6 | 10 | T, S, U | All 69 held |
| storm | `33c86ba1` | 720002 | 6 | 3, and drills | S, logins | [**1 of 23 broken**](#a-storm-lost-a-setting) |
| audit | `b73894b9` | 730001 | 6 | 30 | T, S, U | All 69 held |
| storm | `b73894b9` | 730002 | 6 | 20, and drills | S, logins | All 23 held |
| **audit** | `11325419` | 740001 | 6 | 30 | T, S, U | All 69 held |
| storm | `11325419` | 740002 | 6 | 10, and drills | S, logins | All 23 held |

## Tiers after disasters

The five cases of `tiers_after_disasters.py` put disks or metadata back under a tiered topic. Each failed at `34771c17`, and holds on [the fixes](objects-set-aside.md), with its fault and without.
One was a loss that the authors had taken for a limit: if the metadata forgot that a topic was tiered, its trimmed records were gone, and the cluster was Healthy. That now raises an alarm.

We also expected false alarms, and sound objects that the tracing of names would no longer recognise. Seven runs of sixteen crashes, pauses, wipes, moves and blackouts under `retention.bytes` raised no alarm, and deleted nothing early.
Two failed our own bound on what is kept. In one a spare object explains that, and of the other we kept no listing. Two more runs lost every copy twice, each time after 70 s of changing leaders, and served every record.
Machines that are reverted with their memory, and a store that loses several objects beside a deposed leader's, were not tried on real processes.

## The other late designs

| Design | What we did | Result |
|---|---|---|
| [Fewer hang-ups](bugs/needless-hang-ups.md) | Twelve stock producers of librdkafka committed offsets in transactions, half of them with a quota that they never reached. Brokers were killed, stopped and paused, alone and all at once. | Before the change none waited over 4 s, in 86 faults. **With it, one with a quota hung for a minute after 3 of 67.** With its mend none did, in 136. No commit was ever lost or read twice. |
| Compaction's lists of keys | 2.5 million records with 1.1 million uneven keys, in three passes, each with a kill of the leader | Every reading had each key's last value, and in the end nothing else. |
| Less room for large responses | Records of 33, 40 and 90 MB, from memory and from disk | All were served. |
| Flushing and sweeping in slices | 8,000 partitions on three brokers, through five blackouts, three stops and a wiped disk | All 91,070 writes were at their offsets, and what had expired went. |
| Gathering, I/O threads, the allocator, a demoted broker's turns, and the tree after a rack's loss | Only reading, the audits and the storms. None had over six brokers. | Nothing was found. |
| KafkaJS's refused fetch, and the proxy's agent checks | Only reading, and their authors' cases | Nothing was found. |

## A storm lost a setting

In storm 720002 a confirmed `retention.ms` was gone after the drill `take_over`. That drill keeps the rack with most voters, stops one of them, and changes a setting. It then loses the other racks, and demands the setting of the two survivors.
The operator had drained broker 4 a moment before. The drill still counted it as a voter, and the logs show that it lost its vote 3 s before the setting. Only voters keep the metadata on disk.
So only lost voters held that decision, which P72 gives up, and the alarm said so. The drill was wrong.

## As a new user

We installed from a fresh clone. In a network of its own we typed the README, the ten-minute start, and then the commands of the other guides against that locked cluster, Kafka's tools among them. The product did all that they said. The text fell short in three places:

| Found | What came of it |
|---|---|
| No page led from three machines to a locked cluster. The first cluster is set up by a file and a unit, and the security guide gave flags, an unknown `ca.crt`, and no word that the unit's user must be able to read the key. | It now locks that cluster step by step, and a test runs it. |
| `kafka-features` was given no address, and refused. | Mended |
| The tarball's unit needs a user that only a comment in it named. | Mended |

`ssh`, `systemctl` and `dpkg` were stand-ins. Reading the guides against the list also added P121 to P125, X11 and M9.
