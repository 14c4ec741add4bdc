# Fault tests on real processes

The simulator runs everything that decides, but not the server's sockets, threads and files, nor the kernel on whose
answers the failure detector rests. `crates/shoal/tests/faults` runs real brokers under `shoal bench`'s load and history
check, and harms them. As root: `cargo test -p shoal --test faults`. Side by side they take 15 minutes of CPU, and about three minutes on 32 busy cores.
Without root each prints `SKIPPED`, or fails if `CI=true`, which `.ci/run` sets.

## The rig

**Network.** The yardstick routes between veth pairs in the kernel, and cuts with routing rules. That cannot add delay
or jitter where the kernel has no netem, as on the machine that this was built on. Here each broker's namespace has one
TUN device, and the test itself is the router: cuts, loss and delay are one small function, and need no other tool. The
price is a copy of every packet, so the load is light (400 records a second) and nothing here measures speed. Cuts and
weather spare the clients, so that a cut-off leader is still offered writes.

**Power.** The host's link is pulled, the process is killed, and ext4 is shut down without a flush and mounted again.
The host returns in a new namespace, so its kernel remembers no connection. The images are in memory and the loop device
has no cache of its own: a missing sync shows, but a disk that tears or reorders writes is left to the simulator.

**Cleaning up.** Each test has its own process, and its own network and mount namespaces, which the kernel frees. The one thing that can stay
is a frozen file system, if the test binary itself is killed during a freeze.

**Time.** The only limits are 15 s to a new leader, 6 s for a hung disk or a deaf broker, and 5 s for a refusal (our
reading of "prompt"). All else gets a minute.

## Can they fail?

| Planted bug | Caught by | How |
|---|---|---|
| The journal is written but not synced | everything loses power | 2,867 acknowledged records lost or moved |
| A stall is fenced after 1.5 s | both tests of repeated stalls | leader epochs rose |
| A restarted disk is trusted | all three tests of old disks | the history check, a cluster that never healed, a leader where there should be none |

## What they found

One bug. A flipped bit in the first of the two copies in a voter's `identity` file was survived but never repaired, so
that damage could pile up. The file is now rewritten unless its halves match.

Two tests were wrong as first written, and were replaced:

- *Damaged segments* read each partition once, and expected the damage to be found. The broker answered, rightly, from
  memory. The test now reads until the broker names the damage, and demands that for each partition that it leads, not
  for just one.
- *Every disk fills* expected all three brokers to complain. Writes stop when the second is full, so the third never used
  up its journal's room. It now expects two, and also that all three refuse and that one answer names the cause. (A draft
  asked only the first leader for the cause, which had rightly handed over.)

Measured on a shared machine, in one run, looking every 50 ms: other brokers led 0.04 to 0.11 s after a kill, and 3.0 to
3.2 s after a pause, a cut either way or a hung disk, whether or not the victim was the controller.

## On a starved machine

Seven failed in a run at a load average of 180 on 32 cores. No record was lost or wrong, and no leader moved for a
stall, for loss or for delay.

| Test | What the logs show | Cause |
|---|---|---|
| No controller majority | A write had no answer for 5 s | A bug, as far as we can tell: see below |
| A bit flips, running broker | The test flipped byte 10,000 of a shorter file | The test's: see below |
| A bit flips, and truncation, stopped broker | The damage was found and repaired. Then writes timed out: the load itself began them up to 25 s late, and they were acknowledged 95 s after they were due | Starvation |
| Truncation, running broker | The damage was found. Then a fetch for 500 records waited 5 s | Not shown. Probably there were not yet 500 |
| Loss and jitter | Sixteen terms in two minutes, and each broker in turn heard from nobody for seconds | Starvation, probably of the router: see below |
| Slow network | The rack was replaced in 15.4 s. The voters had no lasting controller for the 45 s before | The same |

In those last two it took the rig up to 5 s to run three `ip` commands and start a broker, and in another test 25 s.

**The bug.** Replication starts its clocks again whenever its own process was 100 ms late, since it then cannot tell who
else was. It did that to a write's wait too, so a leader that was late once in every 2.8 s never refused. The logs do
not show such short stalls, but a script that pauses the leader for 200 ms in each second failed in the same way. A
client's wait now runs on the plain clock. Judgements of other brokers still start again, so no leader moves sooner.

**The test.** When syncs are slow, frames grow large enough for shared files, and a segment holds only short pointers.
The test now damages byte 10,000 or the middle, whichever comes first. Four new tests write batches that are sure to lie
in a shared file, and damage one of them there.

**The router.** Of the tests without cuts, only those two had brokers that heard from nobody. One thread delivered every
delayed packet, under the lock that every other packet needs, and it took 22% of a core even when all was well. Once it
reported its own lateness, it was seen 1.1 s behind, so the brokers got far worse weather than the test names. Now each
host's thread holds its own packets and delivers them outside the lock. In the next run it reported 0.2 s at worst. (It
reports only when the lateness has doubled.) The weather, the load and the limits are as they were.

**A second bug.** The run with that late router failed: under loss and jitter the cluster lost its controller for 5 s,
and 0.6 s after the next took office, a leader whose links were still silent resigned. A resignation is meant for a leader
that alone reaches no follower. Its 4 s now count from the last change of controller too, since what cost the cluster its
controller may have silenced every link. A script cuts the whole network and mends one leader's links last: the leader
moved before the change, and stays after it. The price is up to 4 s more for a leader that really is alone just then.

## Not covered

The scrub, which first runs after an hour. It is left to the storage tests and the simulator.

## They need a share of the machine

One run, made beside a yardstick at the highest priority and 100,000 seeds (load average 180 to 236), failed five tests on their
time limits. We read the logs of two: starting a broker took up to 5 s there, and changing a setting 21 s. None of the five
failed on the history check. The limits stand; the tests are not to be run beside a load that outranks them.

## A process for each test

**The problem.** Four tests had been made to run alone after they failed beside the others. In one of them a round of nine writes took 1.7 s in the suite and
0.08 s alone, and nobody knew why.

**The cause was the rig.** All tests were threads of one process, and so were their routers and loads. The rig forked to start a broker, and also for every look at a machine's
addresses, six times in each look. A fork holds the lock on the process's memory, and afterwards each thread faults on the first page that it writes. So while a thread that forked
waited for a core, the routers of all tests stood still, whatever their priority. We sampled the threads for 8 s at a load average of about 200. A router waited for that lock in 9% of
the samples, and ran or was ready to in 3%. The same run failed two tests of floating addresses: the brokers moved the leaders in 0.3 s, but the rig then spent 16 and 20 s on
looking at addresses, inside the limit of 15 s. It had taken two and a half minutes to check the addresses of six brokers.

| Option | |
|---|---|
| Run the sensitive tests alone | What we had. It leaves the stalls to all the other tests, and each lone test waits for the whole suite to drain. |
| Start nothing by a fork | A broker must die with its test, and asks the kernel for that between fork and exec. The look at addresses now does without a fork. |
| **A process for each test** | Chosen. The test starts its own binary again with `--exact`, and passes on the output and the outcome. |

No router waited for the lock in a second sample. Beside the others, at a load average of 350, the round of nine writes took 0.11 s, and the crowd's 200 producers were made in 0.5 s
instead of 15. We did not repeat the 1.7 s under the sampler, so the link to that figure is inferred from its going away. The brokers were not changed.

**A wrong guess.** We also raised the priority of each story and its load, so that a stall would last as long as it is named and a load would keep its rate. That run failed 21 tests, and
brokers logged turns of 300 to 1,000 ms in which they had no CPU. Where the kernel shares the cores among sessions, a few threads of high priority seem to take nearly all of their session's
weight from its other threads. Without that change the next run, on as busy a machine, failed five.

**Every run.** All were on 32 cores beside compilers, simulators and other tests on real processes, so the conditions differ from run to run. The load average is that at the end.

| Suite | Rig | Load average | Seconds | Failed |
|---|---|--:|--:|---|
| 131 fault tests | One process, four tests alone | 208 | 458 | 2, both by the rig's forks |
| | A process each, with the raised priorities | 365 | 207 | 21 |
| | A process each | 351 | 160 | 5: the three of stock clients, `writes_that_wait_in_line…` and `a_broker_that_leads_all_the_traffic…` |
| | The same, with relief timed only under pressure | 400 | 182 | 8: three of failover, one of stock clients, `writes_that_wait_in_line…`, `thousands_of_dead_clients…`, `a_partition_that_needs_three…` and `the_last_replica_serves_reads…` |
| | The same | 212 | 184 | 6: two of failover, two of stock clients, `writes_that_wait_in_line…` and `the_segments_of_a_running_broker_are_truncated` |
| 102 tests on processes | | 253 | 75 | None |

No failure was of the history check. **The suite is not dependable at such loads,** and more tests failed with the new rig than in the one run of the old. The forks and the lone tests also
held the suite back, so it now asks for its CPU in less than half the time. A sample in the third run gave it about five cores, with 200 of its threads waiting for one. In the fourth, the brokers of every
failed test logged turns of 0.4 to 0.9 s, but we did not trace each failure of the last three runs to its cause. In one, a last replica answered a read with NOT_LEADER_OR_FOLLOWER, and in
another 20 of 100 clients were reset in time. The routers' own high priority may cost the brokers their share in the way described above; we did not try a lower one.
**The new rig has not been run on a quiet machine.**

## Failures that were traced afterwards

Every run here shared its 32 cores with a sweep of seeds at a low weight and with compilers, so no core was ever idle. **The new rig has still not been run on a quiet machine.**

| Failure | Cause | How we knew |
|---|---|---|
| The last replica refused a read | The test's. A second after a fence, one fetch of each connection is nudged on purpose, if it names topics by id. | Reading on for 4 s failed by id, and passed by name. |
| The damage was never found | The test's. A checkpoint carries up to 2 MB of the shortest logs, so under a load that had fallen behind, a partition had no segment to damage. | With values of 600 bytes, four of six partitions had one. The old tests then failed in two runs of six, just where such a partition was read. The new one waited for the next checkpoint, and passed its one run. |
| A read after a restart of all brokers found its connection refused | The test's. One broker named a leader that began to listen 73 ms later. | The logs. |
| 20 of 100 clients were reset | Probably the test's. A broker accepts 64 connections a turn, so 3,100 take 49 turns. The test allowed 3 s, in which peers waited a second for that broker. | Inferred, and not reproduced. A late heir would explain it too. |

**What still fails.** The whole suite failed four tests before these changes, and four in each of two runs after them, at load averages of up to 350. None failed on the history check.

- The hung disk was replaced after 7.4 and 11.6 s, and not 6. Its broker logged a turn of 250 to 530 ms without CPU about once a second.
- Sarama's synchronous consumers waited 11 to 29 s, and not 10, in five of six runs. In the worst, a Java producer and a consumer of franz-go missed the limit too. The three tests by themselves, on as busy
  a machine, gave 7.9, 8.8 and 12.4 s. Release builds from before and after the latest changes gave 3.8 and 3.7 s side by side. Short polls end after 5 s, which may be why a late Sarama gets much later.
- In the sixth, a starved broker had been demoted before the rack's loss. The rig noted the leaders during its hold-down, and then waited in vain for that layout to return.
- Before the changes, one read of a damaged broker had no answer for 5 s, when its peers waited 4 s for it too.

**The routers' priority** stays. Part of the suite, 29 tests, passed each time under conditions that differed from run to run.

| Routers | Slow turns of the brokers | Reports of a late router |
|---|---|---|
| Nice -20 | 99, 435, 471 | 0, 0, 0 |
| Ordinary | 27, 380, 112 | 0, 8, 1 |
| Real time | 313 | 0 |

**Slack.** A relieved broker is held down for 40 s, and its leaders return 3 s later. Two tests of `slow.rs` wait for that and for the probation within one minute, and took 43 to 54 s. A probation of 16 s would leave them
under a second. The flood of the peer port had the controller replaced in one of 16 runs, at a load average of about 105, with no slow turn in any log. We did not find the cause.
