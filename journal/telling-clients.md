# Telling clients that a silent broker is gone

## The problem

Shoal has new leaders a quarter of a second after a rack loses power. A client with stock settings finds out half a minute or a
minute later, when its request to the dead times out. Kafka's protocol has no way to push metadata, and nobody will retune 4,000 producers.

The figures here come from `yardstick/clients` unless they say otherwise: 168 clients of four libraries in seven roles, on a machine that was
busy with other work. They are the longest wait of any client of a kind. [docs/guides/clients.md](../docs/guides/clients.md) has the tables and the method.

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
