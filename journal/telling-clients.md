# Telling clients that a silent broker is gone

## The problem

Shoal has new leaders a quarter of a second after a rack loses power. The producers find out a second after it, when their
requests to the dead time out, and with stock settings half a minute after. Until then a third of all writes queue in
the clients. Kafka's protocol has no way to push metadata.

## Tried: a nudge (commit 1c03452, since removed)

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

## What it found

The first run with the nudge failed two writes after 120 s, and a run without it, on an overloaded machine, had failed 34.
If the batch in flight to the dead leader *was* replicated, the later ones succeed at the new leader. When the first is at
last retried it is no longer among the producer's last five, which is all that we kept, so it was refused as out of order
until the client gave up. Nothing was lost, but a stored write was reported as failed. We worked that out from the
client's rules, not from a trace, and have not seen the failure since. Replicas now keep a producer's last five batches
*of each leader epoch*, up to twenty in all.

## Not tried: making the client start over

Metadata v13 can tell a Java client to bootstrap again, which closes all its connections and so frees every stuck request.
But it then asks one of its bootstrap addresses, and in a third of cases that is in the dead rack, with *all* of that
producer's partitions waiting. Brokers would also have to agree that only one of them says it.
