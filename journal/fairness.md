# Who waits when there is too much

The queues and limits that are described here have since been replaced by [one scheduler](scheduler.md).

**Problem.** A flood of twice the capacity raised other producers' p99 from 10 to 561 ms. The only limit was 64 MB of unanswered
writes, which is half a second of work, and everybody stood in that queue. Writes whose clients had timed out and gone were still
carried out. Kafka's quotas could not be set.

## Where to hold the excess

These were reasoned about, and only the last was built.

| Option | |
|---|---|
| Default quotas | Nobody knows the right number, and without authentication all clients may look alike. |
| A time budget for each turn | It bounds the leader's own processor. It does nothing for a disk, or for a follower that other leaders flood. |
| Each broker tells its leaders that it is pressed, and they lower a rate | It needs a measure for every resource, and a threshold for every kind of disk. |
| Each greedy connection pauses by its own wait, as LEDBAT does | Each of 2,000 connections hears back three times a second, about a queue that fills in milliseconds. It would swing. |
| One window for the broker, sized by how long answers take | Chosen. |

Every queue on a write's way lies between its admission and its answer, so one limit on what is unanswered keeps them all short,
and no broker has to tell another anything.

**Who gets the room.** A fair queue, by bytes and a fixed cost for each request: first among the accounts that
[time is charged to](request-costs.md), then among each account's connections. So one address or one client id hides nobody. It
replaced the first-come line for room that the server had.

**Who is light.** The front of the line is not enough, since the window may have just been filled by one large request. A producer
that takes under half of the mean earns credit, with which it passes the line. A new connection has none.

## When not to shed

A short queue costs throughput, because turns and syncs get smaller and a broker idles while it waits for its followers. So most of
the design is about leaving things alone.

- Nothing happens until much is in flight and the mean wait has been 12 ms above the usual one, or three times that, for a second.
- If no light producer is present, nobody would gain, and the limit is 200 ms instead. A trial of capacity never gets there.
- A slow follower makes waits long too. If shedding costs 40% of the throughput for 200 ms, the wait that remains is taken as
  unavoidable, and the window opens.
- After a stall, the backlog could keep a broker shedding a load that it can carry. So the window also opens until it lets through
  15% more than was carried before.

## Numbers

Single trials on a quiet machine, of a draft that began to shed after 120 ms, and before the data thread had socket threads. Each flood
offered about twice the capacity for 8 s, with time-outs of 1 s. The light producers were 200, with 2,000 records a second among them.

| Flood | Cores a broker | Their p99 alone | Beside it | Without its first 2 s |
|---|--:|--:|--:|--:|
| Full batches, 24 producers | 2 | 8.5 ms | 55 ms | 13.8 ms |
| One record, 1,000 producers | 2 | 8.4 ms | 165 ms | 18.0 ms |
| One record, 2,000 producers | 1 | 13.1 ms | 128 ms | 21.6 ms |
| The same, with the data in memory, on a host that took processors away | 1 | 9.3 ms | 631 ms | 244 ms |
| Full batches, 2,000 producers | 2 | 8.3 ms | 1,614 ms | 1,655 ms |
| The same at 1,000,000 a second, with the data in memory | 2 | 8.9 ms | 434 ms | 40 ms |

In all six, waits were normal within 3 s of the flood's last write. With shedding switched off, on another machine whose disk was much
slower, the first flood gave 86 ms and the third 569 ms, against 34 ms alone.

**The short queue was dear.** In the second row a broker answered about 13,000 small requests' worth a second, and 43,000 just before it
began to shed. That draft measured the throughput to be kept over too short a time, so its limit of 40% did not hold. A load that a
broker could carry might thus have been held to a third of itself after one burst. So shedding now begins only after a whole second, which
also measures that throughput properly. The price is that light producers share the long queue for the first two seconds or so of a
flood, which is more than 1% of a minute. We chose that over the risk to loads that are no flood.

**The fifth row** was worse than no shedding. Light producers shared the short turn with 2,000 that kept connecting again, and we believe that
they stood behind them. They now go first.

**The code as built** has had only two short trials, of a development build on a busy machine, with two cores a broker:

| Flood | Their p99 alone | Beside it | Without its first 4 s | Normal after |
|---|--:|--:|--:|--:|
| One record, 1,000 producers, 200,000 a second | 12.2 ms | 71 ms | 26 ms | 2 s |
| Full batches, 2,000 producers, 1,000,000 a second | 11.1 ms | 440 ms | 463 ms | 2 s |

So the second kind of flood is not solved. Its producers were also refused 2,500 times for too few replicas, and we have not found why.

## Quotas

Kafka answers at once, says how long to pause, and stops reading the connection for that long. Java's client pauses, but librdkafka
sends on, and its requests then time out unread. Here a pause is at most an eighth of the time-out that the request itself names. The debt
stays with the user or client id, and if it passes half that time-out, writes are refused with an error that clients retry. (They are [now held back instead](bugs/quota-refuses-writes.md).) A fetch
waits out the debt, or is answered without records.

With quotas of 400 kB a second for writing and 200 for reading, set by Kafka's tool, and time-outs of 1 s, Java got 405 and 200, and
librdkafka 375 and 208, over 12 s and with no time-out. Librdkafka's batches each held up to a second of the quota, which is why its test
now writes for 25 s. Of 30 requests to the two APIs, Kafka answers two differently: it accepts the keys that we would not enforce.

## Wrong guesses

- **That one long wait could be believed.** The first draft took the last interval's wait as unavoidable, and doubled the window in
  every interval while throughput was low. On a disk that stalled now and then, light producers' p99 went back to 450 ms and stayed. We believe
  that the open window's own wait was then taken as unavoidable. Now the shortest of five intervals counts, and each such verdict lowers
  the throughput that is expected.
- **That a share of eight small requests was enough.** A backlogged producer's five requests were larger than that, so the fifth
  waited two rounds, and timed out.
- **That the window bounds all work.** A client that connects again must be read before it is known to be a producer. While a broker
  sheds, all who are neither light nor in line now share one millisecond of a turn, with the cheapest first.
- **That lost throughput would show every futile case.** A fault test with slow disks found brokers that never stopped shedding. Light
  producers alone filled the smallest window, so the few others starved while throughput hardly fell. Long waits at the smallest window
  now count as futile too, and shedding ends outright if the smallest waits that it achieves are still long.

## Not solved

- A load that starts all at once, and lies between what a broker carries with a short queue and with a long one, looks like a flood.
  Beside light producers it is held to the lower figure.
- Consumers are not shed. They are bounded by their account's time and by quotas, and share the short turn with a flood's newcomers.
- No trial has had a flood that reaches a broker only as a follower.
- Producers that each write little are all light, however many they are. When the disk's 64 MB of backlog are full, everybody waits.
- The simulator's disks and processors do not slow down with load. Its seeds reach every mode by lowered thresholds and check that nothing
  is lost. A hundred of them missed a planted bug that leaves a producer in line, since clients time out and connect again. That, and
  whether the window finds the right size, are tested on a model of a queue.
