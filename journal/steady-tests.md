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
| That test, with traces | 5 | Once. It was [a bug](bug-shedding-never-begins.md). |
| That test, with three forms of the fix | 12, 18 and 12 | None |
| Seven tests of floods and bombs | 8 | None |
| Eight fault tests of losses, deletion, damage and fences | 12 | None |
| The three of `stock_clients`, each alone | 1 | None |
| The unit tests of `server`, which use real sockets | 225 | None |

These are the runs of `.ci/run` itself, each from a fresh clone:

| Commit | The machine | Verdict |
|---|---|---|
| `4d73120` | Beside builds and other tests, at a load of up to 315 | **Failed:** the deaf broker took 8.4 s, while turns of the control threads waited up to 0.5 s for a core. We ended the run after the tests on processes. |
| `835c4c2` | Beside storms and audits | **Failed:** a consumer group, by [a bug](bug-lost-assignment.md) that is now fixed |
| `26eda01` | Beside two storms and two audits | **Failed:** behind the proxy, one consumer of franz-go waited 11.3 s, where 10 s are allowed. [The cause is not known.](bug-franz-go-waits.md) |
| `26eda01` | The same, for its first half | **Failed:** a crowd's topic was made while a broker lagged. [The test now waits for its premise.](replaced-tests.md#a-crowd-that-missed-a-broker) We ended the run after the tests on processes. |
| `762b891` | Quiet during the tests on real processes | Passed, in 713 s |

So the suite has not yet passed five times out of five, nor once beside other work.

## A starved run

No core was idle, and other work took half of them. No test failed on the history check, and all ten passed in the next run, in which the suite had its own weight.

| Failed | Why |
|---|---|
| `a_machine_without_power…` | The test's. The controller had changed, and the test read the old one's log. It was replaced. |
| The three of `slow` | The victim was never singled out. All three brokers were probably slow, and then nobody is blamed. |
| The deaf broker (6.08 s), two dead racks, `thousands_of_dead_clients…`, `a_broker_that_leads_all…`, one of `stock_clients` | Each missed a limit of time. We did not trace them further. |

So **the fault tests still need most of the machine:** by themselves they keep about 20 cores busy. Run nothing beside them.

## What can still fail by chance

- **A connection that is younger than 10 ms gets no tickle,** as [the documents say](../docs/stock-clients.md#clients-that-have-nothing-to-send). A quiet Java producer in `stock_clients` can open one just as the rack loses power.
  We saw one wait 38 s, in the first run, when brokers' turns took up to 400 ms.
- **Sarama threw one EOF** behind the proxy in that run. We did not find out why.
- **Three tests of `slow`** wait 41 to 51 s of their 60, nearly all of it for a probation and a hold-down. One more lag verdict in that time would fail them.
- **The deaf broker** must be replaced in 6 s. That takes 3.3 s, where it took 0.5 to 1.8 s while the short wait for a silent machine was on by default. A witness's clock stands still while
  it waits for a core. In the run that took 8.4 s, every witness logged turns of 250 to 460 ms without CPU.
- **The two tests that were restored,** of the dead clients and of the broker that leads all traffic, are among the first to fail when the suite is starved. They passed every other run here.
- **librdkafka read a record twice** in two of about 700 runs of the consumer group's test, [on a very busy machine](bug-librdkafka-rereads.md).
- **The flood of the peer port** once had the controller replaced in one of 16 runs. It passed all of these.

## Failures that were seen once at `a6a1108`

`two_missing_logs_folders…`, `a_copy_that_was_rebuilt…` and the test of a single copy each failed once there, with no cause found. At that commit one answer of 30 ms made a broker lag, which took it out
of its ISRs and cost a controller its office. That could explain all three, but we did not show it. They passed every run here.

The other rows of that time were checked against the code. The measuring of librdkafka's quota, the reset that a write may report, and a process for each story were already in `a1e97be`.
The crowd of producers no longer meets shedding, which is off by default.
