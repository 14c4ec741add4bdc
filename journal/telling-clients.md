# Telling clients that a silent broker is gone

## The problem

Shoal has new leaders a quarter of a second after a rack loses power. A client with stock settings finds out half a minute or a
minute later, when its request to the dead times out. Kafka's protocol has no way to push metadata, and nobody will retune 4,000 producers.

The figures here come from `yardstick/clients` unless they say otherwise: 168 clients of four libraries in seven roles, on a machine that was
busy with other work. They are the longest wait of any client of a kind. [The last section](#every-library-and-set-up) has the tables and the method.

## What we ship

| Part | Frees | Needs |
|---|---|---|
| An heir takes the address, and its kernel resets the connections | every client that sends something | floating addresses |
| The heir tickles the dead broker's clients | those that send nothing | that, and `CAP_NET_RAW` |
| HAProxy closes the connections on the cluster's verdict | everybody | a proxy |
| Survivors nudge consumers | most Java and librdkafka consumers | nothing |
| Long polls are short after leaders move | no one, but every consumer gets going sooner | nothing |

## The first survey

Before any of this was built, rough patches tried each idea with 12 producers and 12 consumers of three libraries, one to four runs a row. The records
were not read back. Cells are the median and the longest wait, in seconds.

| Design | Java producer | librdkafka producer | franz-go producer | Java consumer | librdkafka consumer | franz-go consumer |
|---|--:|--:|--:|--:|--:|--:|
| Nothing | 36, 37 | 61, 62 | 20, over 70 | 30, 30 | 61, 62 | 15, over 70 |
| Every trick of the protocol, busy clients | 1.1, 13 | 1.0, 1.5 | 0.2, 0.3 | 0.4, 0.4 | 1.4, 1.6 | 1.0, 22 |
| The same, quiet clients | 0.5, 36 | 0.0, over 65 | 0.0, 3.0 | 0.3, 0.3 | 1.4, 1.6 | 1.0, 61 |
| A survivor takes the address | 0.7, 0.9 | 0.6, 0.9 | 0.8, 1.1 | 1.0, 31 | 2.1, 62 | 1.1, 15 |
| That, and tickles with bare ACKs | 0.3, 0.8 | 0.3, 0.8 | 0.4, 2.2 | 0.6, 1.1 | 0.6, 1.6 | 0.5, 1.2 |
| That, with a nudge for tickles, through NAT | 0.3, 1.5 | 0.3, 0.6 | 0.3, 0.6 | 0.2, 0.2 | 0.7, 1.0 | 0.4, 1.6 |
| HAProxy with checks of its own | 0.8, 1.3 | 0.8, 1.1 | 1.1, 3.4 | 1.0, 1.4 | 1.0, 1.3 | 1.1, 2.8 |

From this we planned on floating addresses and a nudge, and no tickles, since those failed through NAT. That was wrong.

## Tickles after all

The survey had no Sarama, and no consumer of a single partition. Sarama holds a lock on a connection for as long as a fetch is out, and
closing the connection takes the same lock, so nothing that a live broker says can free it. A consumer whose only leader died fetches from
nobody who could nudge it. Its coordinator could force a rebalance, but that waits for a heartbeat, up to 3 s, and stops the whole group.
Only TCP reaches these two. With floating addresses and the nudge, but no tickles, Sarama's consumers waited 21 s, and consumers of one partition 15 to 61 s.
So did three kinds of producer, for 15 to 61 s. We take those for requests that TCP had acknowledged and nobody had answered, which the survey never saw in 48 tries,
and which a slow machine makes common. With tickles the same clients waited at most 3.2 s, or 20 s on saturated cores.

Bare ACKs had failed because Linux's connection tracking calls a packet with wrong sequence numbers invalid, and does not translate it. Its
state table treats a SYN-ACK on an established connection differently: it ignores it, and lets it pass. The client answers a SYN-ACK with a
challenge ACK, and the heir's kernel answers that with a reset. So our tickle is a SYN-ACK, and it works through that NAT. A plain SYN
would need no raw socket, but the same table calls it invalid. We read that, and did not try it.

The heir is chosen only at the fence, so a broker cannot leave its list of clients with it. Sending the list to every broker would cost 300 times
30 KB at each change, and the metadata log is no place for something so fleeting. A broker leaves it with two brokers in other racks, which pass it
to whichever heir the metadata names.

The first version tickled the moment the address was added. Two franz-go producers then waited 5.3 s. From their logs we believe that they asked a broker
that had not yet applied the fence, and franz-go asks only every five seconds. Tickles now wait 100 ms. That makes the race rare, and does not remove it: a
retransmission can still draw a reset sooner.

## The nudge

Each survivor answers one fetch of each consumer with an error. Which error came from reading the clients.

- Java and franz-go keep fetch sessions, and ask for metadata at once on `FETCH_SESSION_TOPIC_ID_ERROR`. Java asks the broker with the fewest requests in
  flight, which is then the one that has just answered. franz-go takes brokers in turn, so a third of the time it asks a dead one and waits ten seconds more.
- librdkafka keeps no session, and ignores an error at the top of a response, so one of its partitions is told `NOT_LEADER_OR_FOLLOWER`. It asks the broker that it
  last wrote to, counted in whole seconds. The survey closed its connections one after another to give it several draws. Waiting one second makes the first draw safe, and closes nothing.
- Sarama, which names topics by name, is left alone. An error would cost its healthy partitions two seconds, and free nothing.

With no floating addresses and no proxy:

| Consumers of many partitions that waited about 2 s or less, of 18 | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| Before | 0 | 0 | 0 | 0 |
| With the nudge and short polls | 16 | 18 | 11 | 0 |

The nudge does not free a commit to a dead coordinator in Java. That has a connection of its own, which no metadata closes. Rounds of nudges are at least half a
second apart, and the gap doubles up to 30 s, so a broker that is fenced every second for 100 s causes ten. A later fence is put off, and never dropped.

It must not hurt clients with quick settings. Each pair here ran side by side. The first had saturated cores, and a debug build of the new version against a release build of the old.
In the other two, Sarama's consumers gain, franz-go's producers lose a second once, and the rest is within the noise.

| Producers, consumers; in seconds | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| Before, run 1 | 2.6, 4.3 | 2.8, 4.4 | 2.5, 7.7 | 3.2, 7.0 |
| With the nudge, run 1 | 4.0, 4.0 | 3.0, 6.0 | 8.3, 7.5 | 4.3, 11 |
| Before, run 2 | 2.1, 2.5 | 3.4, 3.0 | 1.9, 6.8 | 3.1, 8.7 |
| With the nudge, run 2 | 2.5, 2.0 | 2.1, 2.4 | 2.0, 6.0 | 3.1, 3.0 |
| Before, run 3 | 3.1, 4.7 | 3.1, 4.7 | 2.6, 7.9 | 3.1, 9.8 |
| With the nudge, run 3 | 3.2, 4.6 | 3.0, 5.1 | 3.8, 6.0 | 3.1, 4.8 |

The yardstick's rack loss, with its quick Java clients, at 0.3 of its rate and in an 18 s window, so that the p99 falls among the stuck writes. The two versions took turns on twelve cores of a busy
machine, and differ in other changes too. No write failed.

| | p99, ms | Longest, ms | Read p99, ms |
|---|--:|--:|--:|
| Before | 638, 594, 804 | 1,267, 2,070, 1,740 | 1,177, 1,003, 1,305 |
| With the nudge and short polls | 721, 690, 741 | 1,418, 1,356, 1,706 | 715, 707, 744 |

Reads gain in every run, and the worst run of writes is no worse. The median p99 of writes is 13% higher, which three such runs cannot tell from noise.

We ship nothing for producers in the protocol. The survey's figures needed closed connections, which make duplicates without idempotence, or a false leader epoch, and
quiet producers still waited 36 to 65 s. The one harmless nudge made things worse, as told below.

## Short polls

Behind the proxy, where every connection closes within half a second, Sarama's consumers still waited up to 6.5 s and franz-go's 4.9 s. Their requests for metadata, and
the partitions that had moved, were queued behind long polls on healthy connections. For five seconds after leaders move, a broker now answers each fetch within 50 ms,
or more slowly if that would add over 5,000 requests a second. In the next two runs the longest waits were 4.0 s and 2.3 s.

We first did this only on brokers that lost a partition. When the rack returned, the same waits showed up at the brokers that gained them: 4.2 s and 4.9 s.
What is left of Sarama's wait is mostly its own pause of two seconds.

That was too broad. Deleting a topic set it off, and so did one leader's move for every consumer of two brokers, whatever they read. A consumer that pauses between its fetches
then gets an empty answer, and sleeps through the record that it would have been waiting for. On 60 virtual machines, with readers that pause for 200 ms and over a thousand moves a
minute, the read p99 was 501 ms, against 378 ms for a version with neither short polls nor those moves. We did not separate the two causes. Now a deletion shortens nothing, and a move shortens only the polls that name its topic. Other polls are held to
the usual 500 ms, for the sake of a franz-go consumer of several topics. After a fence, or moves in more than 16 topics, all are short as before.

Short polls cost CPU just when it is scarce: in this rig some 500 idle connections fetch ten times as often. Five runs on saturated cores gave Sarama's consumers 12 to 20 s, and we have not
measured whether short polls helped or hurt there.

### Sarama's last second

Sarama's consumers waited up to 3.5 s, of which their own pause is two. Its source shows where the rest goes: a fetch holds its connection's lock, and to choose a broker to ask for metadata
it takes every connection's lock in turn, and again after each dead broker that it tries. Its wait is therefore a multiple of the short poll. Fetches that name topics by name, as Sarama's do, now get 10 ms
and not 50, within the same bound of 5,000 requests a second. Each pair ran side by side behind NAT, with debug builds, at a load average of about 160.

| The longest wait of Sarama's consumers, in seconds | 50 ms | 10 ms |
|---|--:|--:|
| Sarama's clients alone | 3.2, 3.4, 3.4 | 2.8, 2.8, 2.7 |
| With all four libraries, which saturated the cores | 20, 10 | 15, 7.2 |

## The youngest connections, and the dead ones

The list of clients was renewed twice a second. On saturated cores a quiet Java producer then waited 30.7 s, for a write that it had sent about half a second before the
power failed. We take it that this was its first to that broker: a quiet producer connects just when it has something to send, so its young connections are the very ones with a request in flight.
A broker now sends the keepers of its list each new client at once, in at most a hundred messages a second.

An independent check had 3,000 clients die with the rack, and tickles reached 17 of the 100 that lived. A packet for a neighbour that does not answer ARP is held for 3 s, and is charged to its
socket meanwhile. The heir waited for room, and gave each round up after 2 s, always at the same place in the list. A larger buffer needs another capability and only moves the limit.
The heir now never waits: it opens another socket when one is full, and each round begins elsewhere in the list.

## The proxy's checks

In the survey HAProxy probed each broker itself. That is a second failure detector, with no witnesses, and it cut off healthy brokers in 2 of 8 runs. Now each check goes to a port
of the proxy, which asks the brokers in turn what the cluster has on record. Only the answer "fenced" counts as down. No healthy broker was cut off in 6 runs, each with a
broker that stalls for two seconds. HAProxy's agent checks would be safer still, since one that fails changes nothing, but they do not speak HTTP, and we did not want another port. [They turned out to need neither](bugs/overloaded-proxy.md), and are used now.

### A reload

After a reload, HAProxy's old worker keeps its connections but runs no checks. With a reload before the loss, producers waited until the rack was back, and consumers up to 60 s. TCP keepalives
towards the brokers would free them without touching healthy connections, but that is a second detector again, and a packet a second on each of a million connections. We chose `hard-stop-after 1s`, so a reload costs every client its connections once.
The four libraries of the tables rode through that without an error. kafka-go's consumers each reported a failed commit.
Those connections now [end in a reset](bugs/franz-go-waits.md), which an idle client notices.

### A fenced broker's port

The proxy used to accept a connection there and close it, and clients backed off and tried again. It now passes the connection to any live broker, whose answers send the client on, and closes it when
the broker is back. An heir cannot do the same, since its certificate does not name the address. Each pair ran side by side, with a debug build, at a load average of about 140.

| The longest wait, in seconds | Closed | Passed on |
|---|--:|--:|
| franz-go's producers | 2.5, 4.3 | 1.1, 1.3 |
| franz-go's consumers | 3.3, 7.2 | 3.2, 3.3 |
| KafkaJS's consumers of one partition | 42, 39 | 6.8, 7.7 |
| KafkaJS's consumers of many, some of which crashed in every run | 25, 26 | 25, 22 |

Earlier pairs, with more clients on a still busier machine, showed no difference that we could tell from the noise.

## KafkaJS and kafka-go

Both are slow for reasons that we at first found no way to reach from a broker. [KafkaJS's was later reached](bugs/other-clients-wait.md), by a nudge of its own. We read the causes from their sources and their errors.

- A KafkaJS consumer looks for a new coordinator only when a broker tells it to. If it cannot connect, it uses up its retries, reports a crash, and starts again as a new member. It then waits for
  the session of its old self, which the coordinator cannot tell from another consumer on the same machine. In each of our first two runs just the third of the consumers whose coordinator had died crashed.
- kafka-go's producer asks for metadata on a timer, every 6 s at most, and its consumer reports each commit that meets a closed connection.

## A reused address

Since KIP-1242 a client says which broker it meant to reach, and Kafka answers `REBOOTSTRAP_REQUIRED` if that is another. So did we. Java 4.4.0 then closes all its connections while it is
still going through their responses. We tried three answers on 24 consumers and three brokers, one run each and two for the last cell:

| Answer | One broker's address leads to another for 2 s | All restart, each at the next one's address |
|---|---|---|
| `REBOOTSTRAP_REQUIRED` | 7 threw from `poll()`, and 9 were still stuck 4 s later | 1 threw, longest 2.7 s |
| Hang up | none threw, longest 3.0 s | 7 were still stuck after 15 s |
| **Serve it for a second, then hang up** | none threw, longest 3.0 s | none threw, longest 1.5 s |

The client needs only fresh metadata and then a new connection. One that meant another cluster is still told to start over.

## Earlier: a nudge for producers (commit 1c03452, since removed)

A producer fetches metadata after any error about leadership. So for 200 ms after a fence, survivors refused one batch of
each idempotent producer, before appending it. We expected that to free the half or so of a dead broker's traffic that
had no batch in flight.

It made things worse. The yardstick's rack loss in a 20 s window, so that the p99 falls among the stuck writes:

| | p99 | Mean | Longest |
|---|--:|--:|--:|
| Without | 523, 589 ms | 28.6, 26.9 ms | 1,240, 1,356 ms |
| With | 748, 697 ms | 36.8, 38.1 ms | 1,584, 1,434 ms |

Our reading, which we did not confirm in the client: one that knows the new leader sends it the *next* batches of
partitions whose earlier ones are still in flight to the dead. They are out of order and are refused, and once the
time-out comes they are retried one at a time, each after a back-off that has grown. Left alone, the same records wait in
one batch and go at once.

### What it found

The first run with the nudge failed two writes after 120 s, and a run without it, on an overloaded machine, had failed 34.
If the batch in flight to the dead leader *was* replicated, the later ones succeed at the new leader. When the first is at
last retried it is no longer among the producer's last five, which is all that we kept, so it was refused as out of order
until the client gave up. Nothing was lost, but a stored write was reported as failed. We worked that out from the
client's rules, not from a trace, and have not seen the failure since. Replicas now keep a producer's last five batches
*of each leader epoch*, up to twenty in all.

## Making the client start over

Metadata v13 can tell a Java client to bootstrap again, which closes all its connections but those to its bootstrap address and its coordinator. It then asks one of its
bootstrap addresses, and in a third of cases that is in the dead rack. In the survey 10 of 24 synchronous producers still waited over 42 s.

## Every library and set-up

These figures stood in the manual until 0.4.0, and none is of a later build. They are for the loss of a rack.

### With stock settings

The longest wait of any record, in seconds, when the controller's rack loses power and returns. Each cell has the figure without TLS, and then
with it. Each figure is the worst of six clients in **one run** on a quiet machine, of a build before release 0.2.0.

| Set-up | Client | Busy producer | Quiet | Synchronous | Busy consumer | Quiet | Synchronous | One partition |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| **Routed, with the hook** | Java | 0.4, 0.4 | 0.0, 0.2 | 0.4, 0.4 | 0.2, 0.6 | 0.3, 0.2 | 0.4, 0.7 | 0.3, 0.4 |
|  | librdkafka | 1.0, 0.8 | 1.3, 0.3 | 0.4, 0.6 | 0.5, 1.2 | 0.6, 0.4 | 0.5, 1.3 | 1.9, 1.7 |
|  | franz-go | 0.4, 0.7 | 0.3, 0.7 | 0.7, 0.9 | 0.5, 0.7 | 1.1, 0.2 | 1.0, 0.7 | 0.3, 0.7 |
|  | Sarama | 0.4, 0.7 | 0.2, 1.1 | 0.5, 0.6 | 2.4, 2.5 | 2.6, 1.5 | 2.4, 2.6 | 2.0, 2.1 |
| **One segment** | Java | 0.3, 0.4 | 0.2, 0.1 | 0.2, 0.4 | 0.3, 0.4 | 0.1, 0.3 | 0.4, 0.7 | 0.4, 0.5 |
|  | librdkafka | 0.8, 0.5 | 0.3, 0.1 | 1.0, 0.3 | 0.5, 0.7 | 0.3, 0.5 | 1.2, 1.0 | 1.1, 2.2 |
|  | franz-go | 0.8, 0.9 | 0.3, 1.6 | 0.4, 0.4 | 1.0, 0.5 | 0.1, 2.0 | 0.6, 0.9 | 0.4, 1.0 |
|  | Sarama | 0.4, 0.6 | 0.1, 0.3 | 0.3, 0.5 | 2.6, 2.6 | 2.0, 2.4 | 2.6, 2.6 | 2.4, 2.5 |
| **Behind NAT** | Java | 0.3, 0.6 | 0.1, 0.5 | 0.3, 0.5 | 0.3, 0.3 | 0.2, 0.5 | 0.4, 0.7 | 0.4, 0.7 |
|  | librdkafka | 0.3, 0.5 | 2.0, 0.1 | 0.7, 0.5 | 0.5, 0.7 | 0.2, 1.0 | 1.1, 0.8 | 2.5, 0.9 |
|  | franz-go | 0.9, 0.7 | 0.3, 1.8 | 0.7, 0.6 | 1.1, 0.6 | 0.7, 1.1 | 2.0, 1.2 | 0.3, 0.7 |
|  | Sarama | 0.3, 0.7 | 0.1, 0.5 | 0.3, 0.6 | 2.5, 2.4 | 2.3, 2.6 | 2.5, 2.3 | 2.2, 2.1 |
| **Behind HAProxy** | Java | 0.6, 0.6 | 0.1, 0.1 | 0.6, 0.6 | 0.3, 0.5 | 0.5, 0.5 | 0.5, 0.8 | 0.4, 0.7 |
|  | librdkafka | 0.6, 0.5 | 0.1, 0.5 | 0.8, 1.1 | 0.8, 1.2 | 0.9, 1.1 | 0.9, 1.3 | 0.8, 1.9 |
|  | franz-go | 0.4, 0.7 | 0.3, 0.4 | 1.4, 0.8 | 1.3, 2.6 | 2.2, 1.1 | 2.3, 3.2 | 0.6, 1.5 |
|  | Sarama | 0.5, 0.7 | 1.1, 0.2 | 0.7, 0.7 | 2.5, 2.6 | 2.7, 2.4 | 2.5, 2.6 | 2.5, 2.6 |

That meets the goal of 3 s, and of 5 s behind the proxy. No client threw, and every record was read back. With two members in each group Sarama's consumers
miss it, at 4.1 s. In that series the longest wait without help was 61 s, and with Kafka 93 s. [clients-matrix.csv](telling-clients/clients-matrix.csv) has every cell.

On a machine that is short of cores the waits are longer, and [have reached 20 s](older-figures.md#stock-clients-through-a-loss-of-power), and once [27 s](#the-worst-of-several-runs). Producers that are not idempotent may write a few records twice.

### With no help, and with Kafka

Here the rack stays off for 45 s, and its return ends some of the waits. There is no TLS. Shoal's figures are of one run, and Kafka's the worse of two.

| Set-up | Client | Busy producer | Quiet | Synchronous | Busy consumer | Quiet | Synchronous | One partition |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| **Shoal, with no floating addresses and no proxy** | Java | 30 | 32 | 46 | 1.1 | 1.1 | 31 | 45 |
|  | librdkafka | 58 | 56 | 56 | 1.7 | 1.1 | 1.8 | 61 |
|  | franz-go | 45 | 47 | 40 | 12 | 24 | 12 | 15 |
|  | Sarama | 50 | 54 | 58 | 53 | 52 | 53 | 52 |
| **Kafka 4.4.0** | Java | 30 | 113 | 53 | 31 | 32 | 44 | 47 |
|  | librdkafka | 57 | 56 | 61 | 94 | 93 | 93 | 94 |
|  | franz-go | 46 | 47 | 40 | 51 | 50 | 50 | 35 |
|  | Sarama | 50 | 38 | 50 | 59 | 60 | 62 | 58 |

With Kafka, franz-go's consumers reported errors in both runs. In one, 9 acknowledged records of Sarama, whose stock setting is `acks=1`, were lost. In the other,
Java's 113 s is a record that was still unanswered when the run ended. Kafka was not given time to move its leaders back.

### Other libraries

An independent check tried four more beside librdkafka, before release 0.2.0, with one run for each cell. These are the longest waits of a producer and of a consumer, in seconds. A star means that the client threw.

| | kafka-python | aiokafka | librdkafka | KafkaJS | kafka-go |
|---|--:|--:|--:|--:|--:|
| No help | 30, 42 | 40\*, 40 | 54, 1.6 | 56, 49 | 10, 10 |
| One segment | 0.6, 0.9 | 0.6, 0.7 | 1.4, 1.4 | 0.9, **24**\* | 4.9, 0.8 |
| HAProxy | 1.0, 1.1 | 1.0, 0.9 | 1.3, 0.9 | 1.3, **22**\* | **11.5**\*, 1.0 |
| The example hook, with FRR and BFD | 3.5, 3.0 | 1.7, 2.1 | 2.2, 2.1 | 2.5, **14**\* | 4.3\*, 2.5\* |

Our own rig runs the last two with `--libraries KafkaJS kafka-go --kinds quiet-producer quiet-consumer`. KafkaJS's consumers [are made to join again](bugs/other-clients-wait.md) when their coordinator dies,
and wait 4 to 15 s on one segment, or 31 s beside a member without partitions. That delays some other groups by up to 5 s. It does not help if both `readUncommitted` and `maxBytes` are set, and a proxy's reload can still crash them. On a saturated machine kafka-go's producers waited up to 10 s. Its consumers reported failed commits, and waited up to 8 s on one segment and up to 56 s behind a proxy that had just been reloaded.
[The journal](telling-clients.md#kafkajs-and-kafka-go) has what we know of the causes.

### What each part gives

One run each, but for the last row, which is the worst of 14 on a busy machine. The run without tickles was on nearly saturated cores.

| Producers, consumers; in seconds | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| Nothing | 46, 31 | 58, 61 | 45, 46 | 58, 53 |
| The nudge and short polls | 46, 45 | 58, 61 | 47, 24 | 58, 53 |
| Those, and floating addresses without `CAP_NET_RAW` | 30, 30 | 61, 60 | 6.8, 15 | 15, 21 |
| Those, and tickles | 0.8, 1.2 | 1.6, 2.7 | 1.7, 2.3 | 1.3, 3.2 |

The longest wait hides what the nudge does. Of the 18 consumers of each library that read many partitions, it brought 16 of Java's, all of librdkafka's and 11 of franz-go's
from 14 s or more to about 2 s or less. [The journal](telling-clients.md) tells how each part came about.

### With the quick settings

Where the brokers can have neither floating addresses nor a proxy, shorten the clients' time-outs. The longest waits are then:

| Producers, consumers; in seconds | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| Quick settings, worse of two runs | 3.2, 4.6 | 3.0, 5.1 | 3.8, 6.0 | 3.1, 4.8 |
| A third, with the cores saturated | 4.0, 4.0 | 3.0, 6.0 | 8.3, 7.5 | 4.3, 11 |

### The worst of several runs

| Producers, consumers; in seconds | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| Floating addresses | 0.8, 1.2 | 1.6, 2.7 | 1.7, 2.3 | 1.3, 3.2 |
| A proxy | 0.8, 1.3 | 1.1, 2.2 | 3.0, 2.1 | 1.1, 3.2 |
| Either, on saturated cores | 4.2, 8.1 | 3.0, 4.3 | 4.9, 6.8 | 4.1, 20 |
| Neither | 46, 45 | 58, 61 | 47, 24 | 58, 53 |
| Kafka | 113, 47 | 61, 94 | 47, 51 | 50, 62 |

- **Sarama's consumers pause for two seconds** whenever a partition's leader moves, even in a clean handover. With two members in a group they waited
  4.1 s on a quiet machine and 8.4 s on a busy one. Beside our whole fault suite, at a load of over 140, one waited 27 s. Lower `Consumer.Retry.Backoff` if you can.
- **franz-go asks for metadata at most every five seconds.** If the broker that it asks has not yet heard of the fence, it waits that long. This is
  rare, and likelier on overloaded brokers.
- **KafkaJS consumers wait 4 to 15 s,** since they join their group again. A member that has no partition [holds its group up](bugs/other-clients-wait.md) for its `sessionTimeout` of 30 s if their coordinator dies.
  A reload of the proxy can make them report a crash, and one in six then waited as long. These figures are of one run for each set-up.
- **kafka-go's producers wait 4 to 12 s,** and its consumers report failed commits. These figures are of one run for each set-up, by an independent check, and
  [ours on a busy machine were longer](#other-libraries).
- **Stock librdkafka and Sarama producers are not idempotent.** A write that was stored just before the power failed is sent again and stored twice, as
  with Kafka. Nothing in this guide adds to that.

An independent check ran the example hook once with FRR and BFD, which is the last row of the other libraries.

### How it was measured

Nine brokers in three racks, each in a network namespace of its own, with their data in memory. All packets to and from the controller's rack are dropped,
its brokers are killed, and after 20 s they start again. A run goes on until their leaders have moved back. Each library runs six clients of each kind at once:

| Kind | |
|---|---|
| Busy and quiet producers | 20 records a second, and one every 2 s, to 18 partitions |
| Synchronous producer | waits for each answer, and then for 50 ms |
| Busy and quiet consumers | read 18 partitions that get 20 and 4 records a second, and commit automatically |
| Synchronous consumer | reads as the busy one, and waits for a commit after each poll |
| One partition | reads a topic of one partition. Two of the six lose their only leader. |

Each consumer is a group of its own, so some lose their coordinator, and none has to wait for another member. A record's wait runs from when it was due to be sent until it is
acknowledged, or read. A consumer's wait therefore includes that of the Java producer, with quick settings, that feeds it.
The versions are Java 4.4.0, confluent-kafka 2.16.2 for Python, franz-go 1.22.5, Sarama 1.62.0 and HAProxy 2.6. As root:

```text
cargo xtask fetch && cargo build --release
lab/yardstick/clients routed --tls --off 20                 # one cell
lab/yardstick/clients all | python3 lab/yardstick/matrix.py     # every cell, side by side
```

But for those of the first table and of the independent check, the runs were made four or more at a time, on twelve cores of a machine that was busy with other work, and about half of them with a debug build. Differences of
a second mean little. [clients.csv](telling-clients/clients.csv) has every client of every run, and CI repeats three of the set-ups with a limit of 10 s.

Under full load, Java's figures are in [benchmarks.md](../docs/performance/benchmarks.md).
