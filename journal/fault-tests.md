# Fault tests on real processes

The simulator runs everything that decides, but not the server's sockets, threads and files, nor the kernel on whose
answers the failure detector rests. `crates/shoal/tests/faults` runs real brokers under `shoal bench`'s load and history
check, and harms them. As root: `cargo test -p shoal --test faults`. Side by side they take a little over a minute on 32 cores.
Without root each prints `SKIPPED`, or fails if `CI=true`.

## The rig

**Network.** The yardstick routes between veth pairs in the kernel, and cuts with routing rules. That cannot add delay
or jitter where the kernel has no netem, as on the machine that this was built on. Here each broker's namespace has one
TUN device, and the test itself is the router: cuts, loss and delay are one small function, and need no other tool. The
price is a copy of every packet, so the load is light (400 records a second) and nothing here measures speed. Cuts and
weather spare the clients, so that a cut-off leader is still offered writes.

**Power.** The host's link is pulled, the process is killed, and ext4 is shut down without a flush and mounted again.
The host returns in a new namespace, so its kernel remembers no connection. The images are in memory and the loop device
has no cache of its own: a missing sync shows, but a disk that tears or reorders writes is left to the simulator.

**Cleaning up.** Each test has its own network and mount namespaces, which the kernel frees. The one thing that can stay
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
