# Acting at once, or letting work gather

## The problem

The first whole version acted on every event as it came. On the yardstick's steady load it spent 193 to 196 µs of broker
CPU a message, against a goal of 84, and its p99 was 35 to 41 ms. A turn of the loop held about one request, so each
message paid for its own packets to two followers, their answers, three syncs and all the wake-ups between.

## What we built

After a turn, a busy broker *sleeps* until a beat has passed. It does not wait for events, so nobody pays to wake it. A
consumer that was last sent a trickle is not answered again for a few beats.

A fixed wait would cripple a client that sends again as soon as it is answered. We thought of probing, by dropping the
wait now and then to see whether requests speed up, and found something simpler. The beat is a twelfth of the time
between one producer's requests, up to `gather.max.us`, and zero unless it would gather two requests. If our wait is
what spaces a producer's requests out, the wait shrinks away. Fewer than 24 producers never wait at all.

## Figures

Nine brokers, 45,000 messages a second, one 15 s run each after 24 s of warm-up, on 32 cores with nothing else running:

| Beat | Trickles every | p50 | p99 | Read p99 | CPU a message | Load's cores busy |
|---|---|--:|--:|--:|--:|--:|
| none | | 8.3 ms | 41.2 ms | 41.8 ms | 196 µs | 91% |
| 0.5 ms | 4 ms | 8.4 | 37.2 | 37.7 | 159 | 88% |
| 1 ms | at once | 10.1 | 23.4 | 22.9 | 125 | 88% |
| **1 ms** | **4 ms** | 9.9 | 19.2 | 20.8 | 116 | 83% |
| 1 ms | 8 ms | 10.2 | 24.8 | 28.4 | 116 | 85% |
| 2 ms | 6 ms | 13.1 | 22.3 | 24.8 | 94 | 80% |

Single runs vary: the chosen row gave 29.5 ms and 129 µs in another, with a profiler attached. Waiting *lowers* the p99,
because the Java load is close to its own limit and has less to do. A beat of 2 ms is cheaper still, but adds 3 ms to
every write, and the wait ranks above the CPU.

## Wrong guesses

- We reckoned on 55 µs at a beat of 1 ms, from 8 to 10 µs a send. A send costs about 16 µs here, since it runs both
  kernels' receive paths and wakes the client. In a profile at that beat: sends 31%, our own code 19%, the journal's
  thread 13%, the allocator and copies 11%, segment writes 8%, receives 6%, gossip and witnessing 4%. Of 11,000 sends a
  second, we reckon that 4,500 answer producers, and no wait can merge those.
- The allocator looked like an easy tenth. mimalloc gave 123 µs in a profiled run where glibc gave 129, and took 117 MB
  where glibc took 96. We kept glibc's, and [later changed our mind](allocator.md).

[Turns in pairs](paired-turns.md) build on this. A broker now sleeps [only while something is short](gathering-on-demand.md).
