# The same verdict every time

Two submissions were refused, each for one test that fails now and then. [replaced-tests](replaced-tests.md#steady-tests) lists what was changed in the tests.

## Fixed inputs

| | In CI | In `cargo xtask fresh` |
|---|---|---|
| Property tests | The seed in `.cargo/config.toml` | A seed from the clock, which it prints |
| The simulator | Seeds 0 to 1,999 | 2,000 seeds that follow from that number |
| The fuzzers' targets | Their seeds, all that was ever found, and 29,300 variations from a fixed seed | libFuzzer, for a minute each |

We did not give libFuzzer a fixed seed in CI. It keeps an input that takes a new order of magnitude of time, so its path depends on the machine.
A commit that changes the order of messages still turns the simulator's fixed seeds into new stories. But one commit always gets one verdict.

## Runs

All were on 32 cores, beside seven other checkouts that were building and testing. The load is the highest one-minute average. "Own weight" means that the suite's session was given about 28 times the usual
share of the processors. On this kernel `nice` counts only within a session, so without that the builds took up to half of the machine. **None of these runs was on a quiet machine.**

| Suite | Code | Load | Seconds | Failed |
|---|---|--:|--:|---|
| 131 fault tests | `a1e97be`, with the first replaced tests | 196 | 120 | The three of `stock_clients`, which still ran beside the others |
| 103 on processes | The same, and the placement | 112 | 85 | None |
| 131 fault tests | With the first fixes of all areas | 461 | 437 | Ten, [below](#a-starved-run) |
| 110 on processes | The same | 277 | 125 | None |
| 131 fault tests, own weight | With more of them | 203 | 219 | None |
| 112 on processes, own weight | The same | 151 | 64 | None |
| 131 fault tests, within `.ci/run` | `4d73120` | Over 110 | 297 | The deaf broker, which led for 8.4 s |

Parts of the suites were also run again and again, at loads of 100 to 220:

| Tests | Runs | Failed |
|---|--:|---|
| 14 fault tests: `heavy`, `load`, `refusal`, the slow network, the dead clients, and five that had failed once or were restored | 8 | `writes_that_wait_in_line…` twice |
| That test, with traces | 5 | Once. It was [a bug](bugs/shedding-never-begins.md). |
| That test, with three forms of the fix | 12, 18 and 12 | None |
| Seven tests of floods and bombs | 8 | None |
| Eight fault tests of losses, deletion, damage and fences | 12 | None |
| The three of `stock_clients`, each alone | 1 | None |
| The unit tests of `server`, which use real sockets | 225 | None |

These are the runs of `.ci/run` itself, each from a fresh clone:

| Commit | The machine | Verdict |
|---|---|---|
| `4d73120` | Beside builds and other tests, at a load of up to 315 | **Failed:** the deaf broker took 8.4 s, while turns of the control threads waited up to 0.5 s for a core. We ended the run after the tests on processes. |
| `835c4c2` | Beside storms and audits | **Failed:** a consumer group, by [a bug](bugs/lost-assignment.md) that is now fixed |
| `26eda01` | Beside two storms and two audits | **Failed:** behind the proxy, one consumer of franz-go waited 11.3 s, where 10 s are allowed. [That is now fixed.](bugs/franz-go-waits.md) |
| `26eda01` | The same, for its first half | **Failed:** a crowd's topic was made while a broker lagged. [The test now waits for its premise.](replaced-tests.md#a-crowd-that-missed-a-broker) We ended the run after the tests on processes. |
| `762b891` | Quiet during the tests on real processes | Passed, in 713 s |
| `51b49a6` | Quiet | Passed, in 718 s |
| `51b49a6` | Quiet | Passed, in 721 s |
| `cc560b7` | Beside two storms, two audits and 16 threads of seeds, at a load of up to 231 | Passed, in 1,067 s |
| `8dca57b` | Beside a storm and 32 threads of seeds | **Failed:** [the deaf broker took 7.0 s](bugs/starved-failover-is-late.md) |
| `8dca57b` | Beside cases and builds | Passed, in 799 s. A third run was ended at its start. |
| `eaaf552` | Beside one storm | Passed, in 784 s |
| `eaaf552` | Quiet | Passed, in 768 s |
| `7c0a39f4` | Beside two storms, two audits and 16 threads of seeds | Passed, in 1,026 s |
| `0b536c85` and `d6bdc8e` | | One run of each was cut off, with no verdict. |
| `d6bdc8e` | Beside builds and checks, at a load of up to 226 | Passed, in 1,388 s |
| `057bc06` | The same, at a load of up to 186 | **Failed:** two tests of the format, three scripts of `deletion` and a planted bug that no longer applied, all since mended. Three tests of `slow` and `load::a_broker_that_leads_all…` also failed, while turns of the control threads waited up to 0.4 s for a core. Nothing was changed for those four. |
| `0cdb847` | The same, at a load of over 125 | **Failed:** `load::a_broker_that_leads_all…`, whose busy broker was found to lag when its peers waited 513 ms for it. Nothing was changed. |
| `5be5a9b` | Beside two storms, two audits, a squall, cases and 8 threads of seeds | Passed, in 1,092 s |
| `4b8d4a2` | Nothing else ran, but the machine's host was short of CPU | **Failed:** 24 fault tests, nearly all begun in the same minute, with turns of the control threads of up to 4 s. The build took twice as long as usual, and soon afterwards the host was seen to take 28% of the processors' time. Every other test passed, and the seeds and the expected failures were not reached. |
| `4b8d4a2`, the fault tests alone | The same, and the host took 84% of that time | **Failed** widely, and was ended after 470 s. |
| `c03b879` | CI's own run, on the same starved host | **Failed:** 30 fault tests. Tests now [wait for room](#a-test-begins-when-there-is-room). |
| `7edeb7a` | Beside builds and checks, with about 20% of the time stolen | **Failed** after 2,840 s, in seed 1617, by [a bug](bugs/slow-answers-stamp-early.md) that is now fixed. Every test before the seeds had passed. |
| `debb267` | Beside five checks and the next run | Passed, in 1,942 s |
| `e9dfa46` | The same | Passed, in 1,425 s |
| `2b8067b` | | One run was ended at its start, for the next commit. Another had not ended when this was written, and the last commit's runs came later still. |

So the suite has passed beside other work, but not yet five times out of five. More runs were made while fixes were being merged, most of them in a kept checkout:

| Commit | Verdict |
|---|---|
| `69fa3a5`, `6261b2d` | **Failed** at a lint, each |
| With the first fixes, at a load of up to 385 | **Failed:** four seeds, two expected texts, eight fault tests and a login, [below](#the-rig-starved-its-own-brokers). It was ended early. |
| `04dfcf1`, with a higher priority | **Failed:** an expected text, and the memory that a new topic takes. Both were mended in the brokers. |
| `228b258`, with a higher priority | **Failed:** the same two, and a planted bug that no longer applied |
| `eaaf552`, from a fresh clone, at a load of up to 518 | **Failed:** six tests with limits of time |
| `15fb06d`, at a load of over 100 | **Failed:** three of `stock_clients`, whose binary lay in a folder that they hide; the making of a topic timed out; and `load::a_broker_that_leads_all…`, whose busy broker was found to lag. It was ended early. |
| After `4dfaef2`, at a load of about 170 | **Failed:** `losses::a_copy_that_was_rebuilt_elsewhere…`, which was replaced; `useless::when_every_disk_crawls…`, by a new rule that was mended; two pinned seeds; and one franz-go producer waited 10.02 s, probably by [unlisted-client-waits](bugs/unlisted-client-waits.md). |
| After `d8360cb`, beside builds and seeds | **Failed:** the first two of those again, before their fixes, and `load::a_broker_that_leads_all…`, whose busy broker lagged again. **Nothing was changed for that one,** so it can still fail on saturated cores. |

## A starved run

No core was idle, and other work took half of them. No test failed on the history check, and all ten passed in the next run, in which the suite had its own weight.

| Failed | Why |
|---|---|
| `a_machine_without_power…` | The test's. The controller had changed, and the test read the old one's log. It was replaced. |
| The three of `slow` | The victim was never singled out. All three brokers were probably slow, and then nobody is blamed. |
| The deaf broker (6.08 s), two dead racks, `thousands_of_dead_clients…`, `a_broker_that_leads_all…`, one of `stock_clients` | Each missed a limit of time. We did not trace them further. |

So **the fault tests still need most of the machine:** by themselves they keep about 20 cores busy.

## The rig starved its own brokers

Beside other work, control threads logged turns of 250 to 460 ms in which they used no processor at all. That is far more than the load explains. The cause was the rig's routers, which ran at `nice` -20.
Linux gives each session one share of the machine, and spreads it over the cores by the weights of the session's threads there. A router weighed as much as 87 other threads, so the few that were running held nearly
all of the suite's share, and a broker on any other core stood behind every other session. A witness's clock stands still while it waits, which stretched the deaf broker's 3 s to over 8.

The routers now run under `SCHED_RR`, which is outside that reckoning. Brokers get no more than any session's threads would, and nothing changes for them on a quiet machine. Where that policy is refused, the rig does as before.

We ran the 18 tests of `failover`, `stalls`, the dead clients and the load in both ways at once, ten at a time each, on the same eight cores, beside four loops that spun and other builds:

| Routers | Turns logged as slow, in each of three runs | The deaf broker's longest failover | Failed, of 54 |
|---|--:|--:|--:|
| `nice` -20 | 406, 708 and 770 | 10.0, 7.0 and 8.3 s | 9 |
| `SCHED_RR` | 32, 29 and 97 | 5.5, 4.9 and 6.8 s | 1, the deaf broker |

We left the witnesses alone. Counting the time in which they could not listen would fence brokers just when a whole cluster is overloaded.

These runs were of all fault tests but those of `stock_clients`. The first two were confined to eight cores of a busy machine, and the brokers' binary may have been rebuilt near the end of the second.

| Code | Tests at once | Beside | Seconds | Failed, of 128 |
|---|--:|---|--:|---|
| `51b49a6` | 16 | Builds, at a load of up to 136 | 220 | None |
| The same, with `SCHED_RR` | 8 | Four spinning sessions on those cores, and builds at a load of 170 to 190 | 567 | Five |
| With two rounds of syncs, on all cores | 10 | Builds and another suite, at a load of up to 385 | 365 | One of 129: the controller that stutters was not singled out |

In the second, the suite had far less than half of its cores. The three of `slow` never saw their victim singled out, which is right when all are slow. Two of the 100 live clients among the dead ones got no tickle,
probably since the broker had [not yet accepted them](bugs/unlisted-client-waits.md). And `shortening_retention_frees_disks…` had its last write stored twice, which was [the test's fault](replaced-tests.md#scripts-that-leant-on-their-dice-and-the-rigs-routers).

The second round of syncs does not hide a slow broker. We ran the tests of `slow` 18 times with the brokers of `51b49a6`, and beside them 18 times with those of `d3424a6`, at loads of 150 to 280. Six of the former failed, and two of the latter.
Where they passed, both took about as long to relieve the victim: 4 to 6 s when the machine was least busy, and mostly 30 s or more otherwise.

Two runs of `.ci/run` were beside all other work. With one session's share, at a load of up to 385, eight of 132 fault tests and the login beside a flood failed: the deaf broker, the hung disk, the three of `slow`, the proxy (10.1 s), and two in which one request
of the rig took over 2 s. With a higher priority, at `04dfcf1`, all 133 passed.

## A test begins when there is room

A third submission was refused because the host of CI's machine kept back 30 to 85% of its processors' time. The runner began 32 stories at once all the same, one broker took up to 12 s to start, and 30 fault tests failed.

A test on real processes now waits for its turn (`crates/shoal/tests/processes/turns.rs`). The next in line watches the machine for a second, so at most one begins in each, and the next look sees it. There is no room for 2 s after
a probe thread has waited for a core for longer than it worked, nor for 30 s after the host has stolen over a tenth of the time that was asked of it. A test begins anyway if no other runs, or after 8 s at the head of the line
(3 s in `processes`). So on any machine the last story begins within about 18 minutes, and the last of `processes` within 6. The runner's notice that a test "has been running for over 60 seconds" counts that wait too.

The expected failures that must not hold now run before those marked `luck`, among which are the heavy ones. That is a precaution: none held by mistake in either order, on two cores' time.

We starved the suites with a quota of processor time, with 32 tests at once on 32 cores. Other work ran beside them, at loads of 50 to 350, and the host really stole time. The three of `stock_clients`, which run alone as before, were left out.

| Suite | Turns | Cores' time | Stolen | Stories at once | Seconds | Failed |
|---|---|--:|--:|--:|--:|---|
| 131 fault tests | No | 2 | Up to 59% | 32 | Ended after 400 | **17 of the first 72** |
| 131 fault tests | Yes | 2 | 11 to 75% | 3.7, and at most 10 | 1,104 | None |
| 47 of them, with the stolen time hidden, so that only the probe decided | Yes | 2 | 20% | 3.4, and at most 8 | 378 | None |
| 131 fault tests | No | 6 | 9% | 26 | 159 | None |
| 131 fault tests | Yes | 6 | 7 to 35% | 2.3, and at most 6 | 1,084 | None |
| 118 on processes | Yes | 4 | Not kept | | 330 | None |

A quota is gentler than a starved host, since it stops all cores together and spares the routers. That is probably why it took one of two cores to make the old suite fail.
**None of these runs was on a well machine.** Their stories took 2,600 s in all, so there we expect about 20 at once, and all to have begun in a little over two minutes.

**What this cannot do.** A story that has begun is not protected, so a host that suddenly starves a full suite can still fail it, and so can one that cannot carry even two or three stories.

Three tests of `slow` and `load::a_broker_that_leads_all…` failed on saturated cores at `057bc06`, and the last also at `0cdb847`. In two of `slow`, peers waited 59 to 198 ms for the healthy brokers too, so a sync of 120 ms did not stand out for long.
The stuttering controller was never relieved. The busy broker's load was once moved 3 s too late, and once that broker lagged, by 513 ms against 151, just as the test asked for the status. Neither they nor the brokers were changed for that. They passed in the runs above that have turns.

## Marks and scripts, when the dice change

`--every-mark` now names each mark that fewer than 16 of 2,000 seeds reach. At `51b49a6` the rarest had 7, 9, 9, 12 and 12 seeds, so other dice would have missed one about once in 800 commits. The run on crowded disks now
upsets a rebuild on purpose, a new fault hangs a voter's metadata disk, and three others are likelier. The rarest marks then had 15 seeds. With a second round of syncs for each write, one fell to 3, and got a fault of its own. At `179ee74` the rarest had 10, 13 and 15.

`RESHUFFLE=N` deals the scripts other dice. We ran all 288 with eight values, and then each that had failed with 20 or 30, but for the last of this table. A script gives one verdict at one commit, so these cost work and cannot refuse a commit by chance.

| Script | Failed | Why | Now |
|---|--:|---|---|
| `nor_does_one_that_takes_long_to_compact` | 18 of 20 | Its consumer read from the old leader, before the handover. | It waits for the new one. |
| `half_a_year_of_use…` | 2 of 8 | It compared the greatest of two swinging counts of files. | Replaced, 0 of 20 |
| `a_change_of_voters_is_finished…` | 4 of 20 | It could send the drain to the broker without power. | Replaced, 0 of 20 |
| `a_forced_leader_gets_no_epoch…` | 3 of 20 | It demanded an alarm for a last write, which [then raised none](bugs/last-second-cut-without-alarm.md). | Unchanged, and 0 of 20 since that bug was fixed |
| `a_machine_that_is_reverted_with_its_memory…` | 4 of 30 | The check of trusted replicas may look before the reverted run has been noticed. | That check now passes over such a run. |
| `a_broker_puts_a_lost_address_back…` | 1 of 20 | The interface may go while a hook runs, and that failure is rightly an event. | It now waits until no hook runs. |
| `brokers_keep_word_of_a_controller…` | 1 of 30 | Not traced | Unchanged, and 0 of 50 since [the witnesses' waits changed](bugs/starved-failover-is-late.md) |
| `a_new_controller_is_not_deposed…` | 1 of 8 | [A bug](bugs/busy-controller-is-deposed.md) | Fixed, and 0 of 25 |

`slow_voters_demote_nobody` gave the same verdict with all 20.

A mark that 12 seeds reach on average is missed by other dice once in 160,000 commits. The three rarest had 12, 13 and 13 seeds before a change of every witness's timing, and 12, 13 and 14 after it.
Fixes of false alarms then left one of them with 4 seeds, which other dice would miss once in 55 commits. Half of the disasters that empty or restore the logs of four or more brokers now strand a copy on purpose,
with a forced leader, and the rarest marks had 15 seeds. Those disasters no longer demand that the survivors' records are served, as none does that forces a leader.

A topic of 32,767 partitions took 128 MB of the 136 MB that the fuzzers' targets allow it, so a field more in a leader could fail the suite. The store's table of logs was half empty, and held them in line.
They are now boxed, and it takes 105 MB. That costs one more pointer to follow for each use of a log, which we did not measure.

`cargo xtask fresh` has now run from end to end, and needed no change. With the number 1799163378 it found nothing.

## What can still fail by chance

- **A client that connects to a stalled broker just before the power fails [gets no tickle](bugs/unlisted-client-waits.md).** The stall must now outlast 40 ms. A quiet Java producer in `stock_clients` once waited 38 s.
- **Sarama threw one EOF** behind the proxy in that run. [The proxy's resets](bugs/franz-go-waits.md) may have cured that, but we never saw it again, with or without them.
- **Three tests of `slow`** wait 43 to 47 s of their 60, nearly all of it for a probation and a hold-down of 40 s. A lag verdict on the same broker rightly begins that hold-down anew, and would fail them. We have not seen one.
  They also fail if all three brokers are starved so that the victim does not stand out.
- **The deaf broker** must be replaced in 6 s. That takes 3.3 s, and [longer where control threads wait for a core](bugs/starved-failover-is-late.md).
- **The two tests that were restored,** of the dead clients and of the broker that leads all traffic, are among the first to fail when the suite is starved.
- **`voters_that_answer_in_bursts_elect…`** gives one verdict at each commit, and failed with 2 of 24 other dice [before a fix](bugs/rivals-both-make-way.md). The slowest of 600 like stories now takes 14.1 s of the 15, so rare dice can probably still fail it.
- **librdkafka read a record twice** in two of about 700 runs of the consumer group's test, [on a very busy machine](bugs/librdkafka-rereads.md).
- **The flood of the peer port** once had the controller replaced in one of 16 runs. It passed all of these.

## Failures that were seen once at `a6a1108`

`two_missing_logs_folders…`, `a_copy_that_was_rebuilt…` and the test of a single copy each failed once there, with no cause found. At that commit one answer of 30 ms made a broker lag, which took it out
of its ISRs and cost a controller its office. That could explain all three, but we did not show it. They passed every run here.
After 0.3.0 they and two like them ran seven more times each, on a machine with more work than cores. None failed, so the cause is still not known.

The other rows of that time were checked against the code. The measuring of librdkafka's quota, the reset that a write may report, and a process for each story were already in `a1e97be`.
The crowd of producers no longer meets shedding, which is off by default.
