# One scheduler

**Problem.** What a client may cost was decided by five queues with five policies, three meters of debt and seven budgets, in three crates.
Much of that was in the server, on the real clock, so the simulator ran an imitation. An independent check found the holes between the parts:

- A user without rights froze a broker by pipelining ApiVersions on 2,000 connections. Newly ready sockets waited in one queue while
  the socket threads were behind, and the connections that kept them behind never passed through that queue.
- A stranger had a healthy broker demoted, since clients could take 200 ms of every turn.
- A quota of 100 kB a second let 600 MB through, because its limit was half of the time-out that the client named. Writes that were
  denied were charged first, so anybody could spend another's quota.
- Shedding raised heavy producers' p99 from 0.2–0.6 s to 2.3–3.3 s at a load just within capacity, and had no switch.

## The design

`node/src/scheduler` keeps each connection, with the driver's socket inside it, and runs the clients' part of every turn. The driver only
reads, parses, hands over and tells the time. The server does that with sockets and the simulator with queues, so the rules for order,
room and fairness exist once. As in CockroachDB's admission control, who is next is one question and how much there is to give is another.

| | |
|---|---|
| Tenant | A user, or an address where there are no logins. All who have yet to log in are one. |
| Fair queue | One type, with one instance each for the data thread, the parse pool and room among the unanswered writes. |
| Token bucket | One type, for quotas, for long requests, and for telling light connections from heavy ones. |
| State | A connection is idle, in one queue, lent, being parsed, throttled or closing. |

Every visit to a connection goes through the data thread's queue, whether it is for a new event, a pipelined request or a socket that
has come back from another thread. While the socket threads are behind, the data thread does its own socket work. So there is no longer a
state in which one group of connections is served and another is not heard.

An ordinary write costs a few look-ups by number, two small ordered sets and one reading of the clock for each visit, where there were two.
No string is hashed. The sets allocate only when more than eleven wait.

### The order in a queue

These were reasoned about, and only the last was built.

| Option | |
|---|---|
| Deficit round robin with a list for sparse flows, as in FQ-CoDel | A flow is sparse only if it pauses for a whole round. With 2,000 in a round, that is about as long as a light producer pauses, so it would often wait. |
| Start-time fair queueing alone | Among producers that are alike, whoever has just been unlucky goes last until the others catch up, which widens the tail. A crowd of new connections holds the virtual time still. |
| Strict priority for light connections | A tenant with thousands of trickling connections would starve the others. |
| Start-time fair queueing, where an arrival starts a quantum behind the front and a light one a quantum ahead | Chosen. Those that are alike are served as they came, new connections move the front, and being light gains a tenant two quanta at most. |

### How much

- **A turn** gives clients 2 ms, where it was 64 sockets or 200 ms. Time is measured, less what the thread spent stopped.
- **A long request** cannot be interrupted. A tenant whose requests take over 20 ms gets a quarter of the thread once it has had 200 ms.
  Merely refusing 200,000 names took 190 ms in a development build, so a user that no ACL names is now hung up on for that, which takes 3 ms.
- **The window** for shedding was rewritten as one formula. It is what Little's law needs for the target wait, or for the least throughput
  that must be kept, whichever is more. That least throughput is 90% of what there was when shedding began, and 115% of what there was before
  the waits grew. So a slow follower is never mistaken for a flood, and the old trial and verdict of futility are gone.
- **Shedding is off** unless `load.shedding.enable` is set. A load that starts all at once near the capacity still looks like a flood.
- **A quota** counts a time-out as 30 s at most and forgives no debt. A write that wants no answer waits for the debt before it goes in.
  A request of which nothing is stored is free, and a batch that meets a gap is refunded.
- **The error for a quota** is REQUEST_TIMED_OUT, with a message. Librdkafka treats THROTTLING_QUOTA_EXCEEDED as permanent.
- **A request may decompress to 128 MiB** whatever its size, and batches beyond that get an error that clients retry. Franz-go had 10,275
  of 30,000 records of zeros refused for good before, and none now.

The code that decides these things has 49 constants where it had 57. It is no shorter: 2,700 lines before and after, though the simulator's
imitation is gone and naming the busiest tenant is new.

## Numbers

`yardstick/fairness` on a quiet machine, one trial of 12 s each, with three brokers. The light producers are 200, with 2,000 records a
second among them, and their p99 alone was 8 or 9 ms. Each cell is the p99 of the heavy and of the light producers, in ms.

| Batches, cores | Offered a second | 02ccf13 | Now | Now, with shedding |
|---|--:|--:|--:|--:|
| One record, 1 | 45,600 | 57, 50 | 62, 37 | 63, 49 |
| | 54,150 | 59, 59 | 73, 52 | 44, 36 |
| | 114,000 | 200, 175 | 134, 68 | 479, 54 |
| Full, 2 | 560,000 | 22, 20 | 23, 21 | 23, 21 |
| | 665,000 | 21, 20 | 27, 24 | 25, 23 |
| | 1,400,000 | 1,241, 66 | 58, 42 | 119, 52 |

All carried what was offered, to within 2%, except 02ccf13 in the last row, which carried 1,283,000. So only the third and the last row are near
the old capacity, and none is a flood for the new code. Near that capacity the heavy producers do better than before. At half of it their p99 was
1 to 14 ms worse, which single trials cannot tell from noise. Light producers are nowhere within twice their own p99.

In the simulator, a writer waits under 40 ms while each of its three brokers is flooded on 500 connections, with a processor that answers about
1,000 requests a second. It waits under 200 ms if each of those requests takes tens of milliseconds.

## Floods in the simulator

A flooder sends any version of any API in the table, using the samples of the API's own tests, and one flood in twenty has 500 to 4,000 connections.

- In 40% of the seeds brokers demand logins. A stranger or a user without rights then aims everything at a topic that the checks follow, deletions and drains
  included. The stranger must get no answer, and the user an error and no debt under any quota.
- A flooder with rights gets a topic of its own, and writes to it. Without logins everybody has all rights, so five APIs that would change the
  cluster are left to the operator there. FindCoordinator is left out while it would create the groups' topic.
- Honest clients and flooding users are known by certificates, which cost a seed nothing. Only guessers and the operator's new users give a password, by PLAIN. Nobody uses SCRAM,
  and the check of a password takes no simulated time.
- Samples are small. Only one request, for the metadata of 400 topics, takes long. The fuzzer's large shapes are not sent.

## Wrong guesses

- **That the old window coped with a slow follower.** Its test passed at 400 ms only because the "heavy" producers there sent at exactly the
  rate that counts as light. Once they no longer passed the queue, their p99 was 921 ms. That is why the window was rewritten.
- **That one quantum would suit all three queues.** With a quantum of sixteen small requests, producers that had only five in flight got 18% of the
  room where 25% was theirs.
- **That a light producer's bucket would be full.** On a real clock it has always just lost the microseconds that it waited, so a real broker
  seldom saw a light producer and seldom shed. A fault test found that. The trials with shedding above were made before it was mended.
- **That a socket which comes back with no whole request needs no visit.** A frame with an impossible length then went unnoticed.
- **That the quota was wrong when librdkafka read 173,000 bytes a second of 200,000.** Its batches hold up to 500 kB, and the test counted for a
  fixed 12 s. Measured from pause to pause, it wrote 400,700 of 400,000 and read 198,100 of 200,000.

## An independent check

A reader who had written none of this attacked three real brokers on loopback, as a stranger and as a user without rights. The target was the
controller, with two cores at a raised priority, on a machine with two to nine times more work than cores. So the times are noisy, and the attackers
were short of processor too. Each figure is from one run of 12 to 30 s. One client wrote on a standing connection, and another logged in anew for each
write. Each cell is their longest gap between two answers, in ms. **Without an attack those were 20 to 48 and 24 to 52 ms.** The first column of
figures is from before the mends, and mostly from before [the calm cluster](calm.md) too.

| Attack | Before | After | What was wrong |
|---|--:|--:|---|
| A denied write of 60 MB, a fetch that waits and one more byte, 40 times | 979, 1,400 | 38, 58 | That byte kept the whole buffer alive, uncounted. The broker took 2,350 MB and lagged, and now takes 134 MB. |
| A fetch session grown by 3,000 denied partitions at a time | 203, 255 | 20, 24 | Each tiny fetch went through all of it, and the broker was demoted. Such a user now gets no session. |
| Denied writes to 65,536 partitions | 135, 135 | 80, 80 | Produce was exempt from the limit on size for a user without rights. |
| 14,000 strangers at four addresses, a request at a time | 78, 6,707 | 59, 89 | Each step of a login waited for all of them. Addresses now take turns. |
| The same, a byte at a time | 83, 2,318 | 42, 69 | The same. |
| The same, with wrong passwords | 69, 3,118 | 59, 203 | The same. |
| 3,000 TLS handshakes at a time, from four addresses | 68, 1,503 | 25, 250 | They were served in the order of the kernel's queue. |
| Six strangers that ask for 30 new TLS keys before each byte | 183, 897 | 63, 112 | One read took so long to decrypt that all strangers were throttled. It now stops after 1 ms. |

These held: pipelined ApiVersions on 2,000 connections, with and without tags (at most 134, 1,076 before the mends), every version of every API with lists of
1,000 to 60,000 (73, 189), frames of 99 MB (196, 264), half-sent frames (160, 248, and 1.5 GB), compression bombs (144, 221), unread replies (290, 370), 18,000
idle connections (89, 309), UDP floods, TCP floods and squatters on the peer port, each alone (167, 264), and floods of the HTTP port (33, 34). No page without a login named a user, and
reading found no way to spend another's quota without a right to write or read. Five thousand honest clients logged in within 0.8 s, or 1.4 s beside 9,000
flooding strangers. With TLS they took 2 to 6 s, both before and after, and 9 s beside a flood of handshakes.

A first try hashed addresses to 4,093 lines. A flood from 200 addresses shared a line with the honest client, whose login took 5.4 s. It now takes 0.5 s.

These were left open, and [a second round](#a-second-round) took up the first three:

- **A stranger had the controller replaced** in four runs of six, by flooding its peer port with datagrams and 10,000 connections at once. Writes waited
  145 ms at most. Neither flood did it alone, and both did it in none of three runs with `net.core.somaxconn` at 65,535. So the kernel probably drops both
  the pings and the knocks, and the machine looks silent.
- **A user whose only right was to describe one other topic had the broker demoted,** in two of three runs with the calm cluster's rules, by requests with lists of
  60,000. Writes waited 233 ms at most. Long requests may take a quarter of the thread, while peers forgive only 25 ms of lateness a second.
- Strangers at 2,000 addresses held a login up for 2.6 s, and handshakes from 200 addresses for 0.8 to 1.2 s. Strangers at a client's own address delay it as before.
- When 8,000 strangers connected over and over, the kernel's queue of 4,096 overflowed and a login took 0.6 to 2.1 s. With a longer queue it took 0.2 s.
- The kernel's buffers for unread replies count against no limit. They were not driven to the machine's own limit.

## A second round

### The window and bursts

A fault test failed once because no broker held anybody back. A model with three disks that each take 250 ms for a sync showed why. Such disks answer in bursts,
and the window measured the throughput over 60 ms, so it saw either a burst or a silence, and what it did depended on how the syncs fell.

| In the model | Before | Now |
|---|---|---|
| The disks slow down 3 s after a steady load began, in 9 phases | Producers were held in 6, about 1,000 times in 9 s | In none |
| The load begins as the disks slow down, in 9 phases | Held for good, to as little as 57% of what they offered | Held for some seconds in 7, and then all is carried |
| A real flood on a disk whose syncs grow with what has gathered | The light producers' p99 stayed at 1.8 s | Under 50 ms within 15 s |

So the test had passed by a flaw, and [it was replaced](replaced-tests.md#a-flood-that-was-no-flood). With the test's own load the old window held nobody in one of 140 phases,
at a head start of 1 s. We did not bring the failure back on real processes.

An interval now lasts until an answer, so it holds a burst together with the silence before it. And shedding ends when the wait has ceased to fall before it was halved. In one of
45 phases of a flood on top of such slow disks, it still cost 40% of the throughput and gained nothing.

| Also considered | |
|---|---|
| CoDel's standing queue | A slow disk raises the shortest wait just as a queue does. Only holding back tells them apart. |
| Probing with a tiny window, as BBR does | It would notice a capacity that falls, which the present rule does not. But every slow follower would stop the heavy producers for two of its waits. Not built. |
| Ending an interval just before an answer | It sets each burst against the silence after it. Slow disks then held producers to a third of their load. |
| Ending unless the wait is halved in a second | A disk's queue shrinks by a tenth with each sync, so by our reckoning real floods would have been let go. |

### A flood of the peer port

The kernel dropped pings because strangers had filled the socket's buffer. The port now has two sockets, and a BPF program of six steps gives the second only letters that name
the receiver's random session, which every letter between acquaintances already did. Connected sockets would do that too, but need a file for each peer. Believing a broker's open
connections would not help a flooded witness to hear. First contact still shares the flooded buffer.

On real processes, on a machine with five to ten times more work than cores, a flood of datagrams and 5,000 connections had the controller replaced in one run of four before. **With the two sockets
it still did in one of five.** We believe that turns of 1,024 forged datagrams made the starved control thread's answers late, so a turn now reads 64 of those. The controller then stayed in 6 runs of 6,
which is too few to prove the cause. A test on sockets shows without chance that a full buffer loses no ping.

### Kept busy, and not ill

A broker tells the voters how much of a second went to long visits and to strangers, and they ignore complaints of waits up to twice that. A script has it named and left
alone for 15 s of long requests, and still found when its disk slows down too. Giving long requests a fortieth of the thread, which is what peers forgive, would need no message, but one honest request of 200 ms
would then stop its user for 8 s. A bare "I am busy" would let any user hide a slow disk. The attacks were not repeated on real processes, so we do not know whether this suffices on a machine that is short of cores.

### Logins

Each step of a login waits until every other address has had a quantum of 200 µs, which is 0.4 s for 2,000 addresses. Among strangers it is now 50 µs. In the scheduler's model a login then takes under a
second, where it took 1.55 s. **On real processes the goal of 1 s was missed:** on that overloaded machine, with a development build, the longest logins of a run took 1.4, 4.0 and 1.6 s,
against 1.4, 4.6, 5.5 and 2.0 s before. It has not been run on a quiet machine.
The wait still grows with the number of addresses, and with what a stranger's dearest request costs if it connects anew for each. The kernel's queue can still overflow.

A first try gave an address that had been quiet a head start of twelve quanta. The flood's addresses had all been quiet too, so an honest address that had just logged in waited 4.4 s, where it had waited 1.4 s.

The cause was that a flood's connections kept their places among those who log in, for as long as they stayed. No login takes more than five requests, so a
stranger's connection that has made more now stands in one line with all others that have. In the model, a login beside 2,000 such connections then takes under
50 ms. That does not help until each has made its five, nor against a flood that connects anew every time. With a release build on a quiet machine, the longest logins of three runs then
took 0.36, 0.11 and 0.28 s. The build before was not measured so. In CI that test allows [4 s](bugs/login-test-is-weaker.md). It prints the time:

    cargo test --release -p shoal --test processes -- --nocapture strangers_at_thousands

### The error for overload

A leader whose ISR is large enough, but whose write has waited 2.8 s, answers REQUEST_TIMED_OUT, as Kafka does. So does a young gap in a sequence, which follows each such refusal.
NOT_ENOUGH_REPLICAS is still also the answer while a broker has yet to check its clock, and without a controller if the settings demand one.

These changes added code and removed little. The scheduler is still no shorter than what it replaced.

## Three runs in turn

These are of `06c5daa` and `02ccf13` on a quiet machine, with shedding off, as `yardstick/fairness OLD NEW --capacity 57000 --cores 1 --shares 0.8 0.95` and the same with
`--capacity 890000 --cores 2 --batches full`. Each trial lasted 12 s. Both builds carried what was offered, with no retry. The cells are p99s in ms.

| Batches, share of the old capacity | Heavy: `02ccf13` | Now | Light: `02ccf13` | Now |
|---|--:|--:|--:|--:|
| One record, 80% | 44, 36, 71 | **65, 58, 71** | 44, 38, 61 | 48, 49, 56 |
| One record, 95% | 50, 73, 50 | **95, 67, 83** | 52, 75, 51 | 76, 55, 56 |
| Full, 80% | 22, 24, 20 | 23, 25, **338** | 20, 23, 18 | 22, 23, 195 |
| Full, 95% | 25, 47, 60 | 30, 27, 27 | 24, 46, 52 | 29, 25, 26 |

The seconds of waiting that shedding once cost are gone. But **the goal of a p99 that is no worse is missed with one-record batches,** by 21 and 33 ms in the median, and the light producers
gain nothing in return. We have not profiled that, and do not know the cause of the 338 ms.

## A second independent check

A reader attacked the controller of three brokers at `06c5daa`, once, for 15 s in each way. They had two cores each, their data in memory and SCRAM logins, and the other half of the machine was busy.
TLS was not tried. **No write on a standing connection waited over 131 ms, but the goal of 1 s is missed for a client that must log in.** Without an attack both waits were 3 ms.

| Attack | Longest wait, ms: standing, and with a login | |
|---|--:|---|
| Datagrams and 10,000 connections on the peer port | 47, 47 | |
| Strangers at 2,000 addresses that stay | 32, 82 | |
| The same, connecting anew for each request | 40, 392 | |
| 8,000 strangers that connect over and over | 52, 171 | |
| No rights: pipelines on 2,000 connections | 12, 22 | |
| No rights: lists of up to 500,000 | 131, 215 | |
| No rights: snappy blocks of 2 MB | 127, 137 | The attack landed only in part. |
| No rights: requests about 29,000 groups, which take 16 ms each | 96, 229 | **The broker was demoted, and the controller replaced, after 8 s.** |
| Strangers at 12,000 addresses, with five requests a connection | 93, **2,702** | The snappy blocks were still being worked off. |
| Those 29,000 groups, and 3,000 strangers that connect over and over | 90, **1,579** | The same. |
| No rights: 14,000 idle connections, and those 3,000 strangers | 31, **11,968** | **No login succeeded until the attack ended.** |
| Waves of 14,000 strangers that connect and reset | 35, **1,033** | The kernel's queue overflowed. |

By reading, a user's visits of under 20 ms are neither throttled nor counted as keeping the broker busy (`charge` in `visit.rs`). And at the limit on connections, strangers evict one another
whatever their address, honest ones included (`displaced_by`). Neither is mended.

## Not solved

- Light producers wait four to eight times their usual p99 beside a heavy load on one core. They pass the queue, but a write needs up to ten
  turns, and those also carry the followers' work, which is not scheduled.
- No flood beyond the new capacity has been measured on a quiet machine, with or without shedding.
- A user with any right at all can still send requests that take 50 to 200 ms each in a development build. On a machine with eight times more
  work than cores, its bucket refilled as fast as it spent, and another's write waited 18 s.
- A flooded data thread never sleeps, so on a machine that is short of cores it waits longer for one. With four times more work than cores,
  strangers got a broker demoted in 3 runs of 13. In the one that we read, its peers had waited 100 ms for it. That was before the second round.
- A new connection may wait for one request of each other connection of its own tenant.
- Accepting a connection, and work that a request leaves for the poll, are bounded but charged to nobody.
- Shedding does nothing when the capacity falls below a load that was carried before.
