# One pool for all tests

## The problem

At `cfeff3c` the suite took 25 to 47 minutes on 32 cores, though its computation is about three minutes' worth. Fifty test programs ran in
series, each waiting for its slowest test. The simulator was built a second time, in a profile of its own. A test on real processes began
only after a look at the machine of 1 to 8 s, so admitting 256 of them took 4 to 24 minutes.

It also checked less than it seemed to. `cases/cases /bin/false --known-failures` printed "25 passed", since a crash counted as the expected
failure. No case that should hold ran in CI, nor did the audit, and no Python was linted.

## Options

| Option | What we found | |
|---|---|---|
| `cargo nextest` | It has a process for each test, and weights. But it must be installed first, and cannot run the seeds, the cases or the audit in the same pool. We did not try it. | No |
| Keep the probe that waited for a quiet machine, and shorten its look | It guesses at room from one thread's waits. The same fault tests took 159 s without it and 1,084 s with it ([steady-tests.md](steady-tests.md#a-test-begins-when-there-is-room)). | No |
| One pool for both clocks | Tests that only compute would fill every core, beside clusters with limits of time. Earlier runs on saturated cores failed in just that way. | No |
| Two pools in turn, admitting by declared cores | Below | Yes |

A seed costs 0.56 s of a core in the tests' profile (40 seeds on a busy machine), and 0.45 s in the simulator's. Over 2,000 seeds that is
220 core-seconds, against about 900 for the second build. So CI builds once. `cargo build` after `cargo test` also compiles every crate anew,
because the tests' dependencies switch on other features: the cases now use the program that the tests' build leaves.

## What the tests use

From one run at `cfeff3c`'s brokers, on saturated cores but with a higher weight than the other work:

| | Tests | Seconds in all | Cores in the mean | Declared |
|---|--:|--:|--:|--:|
| Fault tests | 134 | 2,613 | 1.1 | 1.5, and up to 3 |
| Other tests on processes | 122 | 999 | 0.7 | 1.5, and up to 4 |
| The short audit | 1 | 130 | 2.7 | 5 |

All 347 tests on a real clock took 374 s, and none of these failed. The three of `stock_clients` still run alone, which is 125 s of that.
They use under five cores each and could share the machine, but they have failed in company before.

The declarations stand in one table, and not in the tests, since the pool must know them before it starts a test, and since Rust, Python and
the simulator all need them.

## A host that steals

CI once refused a commit on a host that kept back 30 to 85% of the time. So the pool counts on fewer cores while time is stolen: it takes
off twice the share of the last 30 s, down to eight cores. That factor is a guess. We could not make a host steal, so it has not been tried.

## Expected failures

Each line of `known-failures.txt` now has the words of its verdict, and a case that did not run fails. With `/bin/false` all of them fail.
A case marked `luck` may still hold, since its bug depends on timing, but it may not fail in other words.

## The short audit

The audit fails when a check has had no cases, so a short run could never pass. `--short` judges the 21 checks of records, commits and the
order of changes, each of which must have had cases. It leaves the promises of time to the long run.

## On two cores

The tests on a real clock of `757a416d` ran in three parts, each held to two cores, on a machine with a load of 70 to 170 besides. They had several times the scheduler's weight of that load, so the two cores were mostly theirs.
Together they took 86 minutes, and 460 of 465 passed. The tests on a simulated clock were left out, since their verdicts cannot depend on the cores.

| Failure | Cause | Afterwards, on two cores |
|---|---|---|
| The three of `stock_clients` | The rig gives half of the cores to the load, so 168 clients shared one. One never began, and Sarama waited up to 13.2 s of the 10 allowed. | Below eight cores the four libraries take turns. All three pass, in 501 s. |
| `audit` | Our own mistake: starting another part emptied its folder. | It passes unchanged. |
| `mirror::from_kafka::consumers_change_only…` | Kafka 4.4 itself tore a transaction. See below. | It compares with what Kafka serves. |

The last looked like a loss of the mirror's: 20 committed payments were never read. But the consumer had passed over them while it still read from Kafka. The test kills Kafka once, and Kafka's own segment had no marker
between that transaction and the producer's next, which was aborted. Kafka's sender of markers had failed to connect just after the restart. We infer that the next transaction got in first.
Our first mend excused only payments that Kafka lacked. The very next run met the other direction: an aborted transaction had no marker, and was committed with the next. So it happened in two runs of two on two cores, and we had never seen it on 32.

## Beside a full machine

One run from a fresh clone, shortly before release 0.3.0, shared the machine with a 30-minute audit, a storm and fresh seeds. The cores were never idle, at a load of 130 to 200. Four of 2,240 tests failed.

| Test | What its log shows |
|---|---|
| `damage::the_segments_of_a_stopped_broker_are_truncated` | Its broker had been demoted after a turn of 361 ms with 5 ms of CPU, and so led nothing. |
| `floating::thousands_of_dead_clients…` | 35 of 100 live clients were reset in time. The broker had lagged by 523 ms just before. We did not trace it further. |
| `load::a_broker_that_leads_all_the_traffic…` | The loaded broker was demoted, since its peers waited 475 ms for it. It recovered after 25 s and then got no new work for 40 s, which outlasted the test's minute. |
| `mirror::from_kafka::consumers_change_only…` | Kafka refused a new topic's first batches, and then gave OUT_OF_ORDER_SEQUENCE_NUMBER until the time-out. The seeding now waits for the first record. |

The first three are unchanged.

A later run, of `11325419`, was meant to have a load on half the cores. We misjudged that load: the audit, the storm, seeds and a build took about 22 cores, the first two at a higher priority, and no core was idle.
We stopped it after 2,026 of 2,285 tests, of which four had failed. None of them is changed, and none showed a loss.

| Test | What its log shows |
|---|---|
| Two of `stock_clients::floating_addresses_free…` | One consumer of Sarama waited 10.4 and 12.0 s of the 10 allowed. [That is known](bugs/other-clients-wait.md) on saturated cores. |
| `slow::a_controller_that_stutters…` | It was found to lag, but was not relieved within the minute. The other brokers had turns of 270 to 490 ms too. The time between two spells no longer counts as slowness, which may have had a part. We did not try the earlier rule under that load. |
| `heavy::a_copy_that_was_sent_whole_segments…` | The test was so slow that its load ended, and deleted its topic, just as the second copy was to be rebuilt. So no transfer came. |

Two partial runs at loads of 200 and 400 failed three and five tests, with slow turns in the fault tests' logs. We did not trace those.
With a high priority, `b73894b9` passed all 2,283 tests from a fresh clone in 803 s, beside the audit, the storm and seeds. So did `b43ab318`, which has the code of `11325419`, in 975 s beside the audit, seeds and a build.

## A client that stayed away

`quotas::librdkafka_loses_no_write_although…` got 83% of its quota once on a busy machine, and we took that for starvation. It then got 85% in a run from a fresh clone with 41% of the cores idle, as the only failure of 2,244 tests.
Its requests time out by design, and librdkafka doubles its pause before each new connection. In 14 runs with the client's log, the two slow ones had been without a connection for 2.5 and 3.6 s of the 25.
With the broker of `757a416d`, one run of 14 was away for 2.1 s, and none failed. The client made two batches a round more often against the new broker, and so timed out more often.

The logs of those runs tell why, and it is no fault of the broker's. The client keeps 500 records in its queue, and refills it as answers come. If its first four requests are answered within about 3 ms of each other,
the refill is one batch. If not, its `linger.ms` of 5 ends amid the refill, and it makes two. Either shape then repeats itself, since each batch is answered as one. The old broker gave those four answers within 2 ms in 14 runs of 14.
The new one often answers the small ones sooner, ahead of the large. Its answers were 4 ms or more apart in 10 runs of 14, and just those had two batches. Two overlapping waits of 1.25 s meet the client's check, once a second, more often than one.

| Broker | `linger.ms` | Time-outs in 28 s, mean of 14 runs |
|---|--:|--:|
| `757a416d` | 5 | 5.1 |
| The new one, beside it | 5 | 5.4 |
| The new one, later | 5 | 5.9 |
| Beside that, with twice that for `sticky.partitioning.linger.ms` | 50 | 4.0 |

With the longer linger 13 runs of 14 kept one batch. All 28 later runs got 98.7 to 99.1% of the quota.

The test's client now keeps that pause at 100 ms. Its limits are the same, and 40 runs of 40 came within 2% of the quota.
