# The checks of release 0.4.0

All ran on one machine of 32 cores, at ordinary priority or lower, beside builds and other checks. Its load was 45 to 150.

## Before the last fixes, at `ba9fd7fc`

| Check | Result |
|---|---|
| A record of real clients, against every promise | [The verdicts](../lab/promises.md#the-verdicts). The check itself counted 197 held, 42 broken and 33 not judged. That page also calls broken what any other open bug breaks. |
| The audit, 30 minutes, with transactions, tiers and an upgrade from 0.3.0 (seed 1799509377) | **3 of 69 checks broke,** all on one fetch, which was told an end one record too early. Its broker still ran 0.3.0 and was cut off, which fits [a bug of that release](bugs/deposed-leader-tells-an-old-end.md). 1.5 million acknowledged writes and a flood of 83 million stayed, through 126 faults. |
| The storm, 30 minutes, `--locked --tiered` (seed 44210) | **1 of 23 broke:** no write for 3.6 s [during an attack](bugs/flood-sidelines-a-broker.md). 787,975 acknowledged writes stayed. |
| The squall, and `pairs` | Held |
| `rebuilds` | **Failed once** at a load of 130: the copy that was to lead alone was not in sync when the others had been killed. We kept no logs, and only guess that it had been dropped as slow. The same seed, run for its logs, held for 11 rounds. |
| 5,000 seeds of disasters | Held |
| The ignored models, but for the three that never finish | 47 held, and **one failed.** That was the model's own mistake: after a restore of a backup without a leader, it still demanded what had been read since. It holds now. |
| The 52 planted bugs that are new or changed since 0.3.0 | 49 were caught. One case ran out of time, and caught its bug in a second run. Two patches had ceased to be bugs, by a second guard and by a clamp. They are refitted, and caught. The other 340 were not planted. |
| 10,000 fresh seeds from 920000000 | [Four failed](bugs/rare-seeds-stall.md), and none lost a record. Two of them pass now. |

## After them, at `48b2129c`

Two small fixes of the mirror came later: [an orphan's doubt](bugs/orphan-loses-its-doubt-of-a-gap.md) and [held input](bugs/planned-promotion-trims-held-input.md). No independent check has tried those.

| Check | Result |
|---|---|
| The same record, with 61 faults, 856,586 acknowledged writes, 17 restores and 8 promotions | 212 checks held, among them all of loss, order and outcomes. **One broke:** one of 584,647 idempotent writes failed, of KafkaJS. Four hints fired: waits of up to 33 s in franz-go and librdkafka, librdkafka's error after an abort, and open transactions that were described as complete before the raise. We did not trace those. |
| All 915 cases | **Four did not end as listed.** [One bug is open again](bugs/slow-crowd-stalls-a-quick-producer.md). The expected failures `stock-client-repeats-a-deletion-unnoticed` and `concurrent-kafkajs-is-refused-for-good` held. `clone-uploads-into-productions-store` failed an assertion of its set-up, which we did not trace, and held in three more runs. |
| The 170 cases of the independent check of 0.3.0 | 169 held. The other writes to a source that a promotion now closes. |
| Stock librdkafka, which aborts and redoes its work while brokers are killed | None of 591,261 commits was lost or doubled, in four runs with 489 aborts. |
| `cargo xtask fresh` | **Two of 2,000 seeds failed,** 3599029942917 and 3599029943965, with the words of [an open bug](bugs/upload-outlasts-its-topic.md). The property tests and the fuzzers found nothing. |
| `cargo xtask package`, from a fresh clone of a somewhat earlier commit | It worked. |

## What the last checks found

Ten independent checks tried the code and its last fixes on real processes, and one more only read. Each of the ten found something, and most batches of fixes had made a regression. So more bugs are likely, above all at standbys and with KafkaJS.

| Tried, and not kept | Why |
|---|---|
| [Uploads wait for the pulse](bugs/clone-at-the-same-addresses-uploads-at-first.md) | One cut-off broker then stopped all uploads. |
| [A group that steps back keeps its safe commit](bugs/step-back-sends-a-group-to-the-start.md) | It could skip work. |
| [Markers are hidden from kafka-go](bugs/kafka-go-reads-markers-as-records.md) | A reader then never reached the end. |
| [Hand-overs are gathered](bugs/consumer-stands-still-after-a-whole-restart.md) | It only moved the window. |
| [Stopped brokers are listed](bugs/only-the-last-broker-is-listed.md) | It broke the listing of groups. |

## Not run

100,000 fresh seeds, anything under an enforced cap on memory, and the whole of `cargo xtask capacity`, which a release should pass. `cargo xtask old-clusters` had not ended when this was written.
