# Three failures in one run of CI, and steps of the wall clock

One run at 4bc2a0b6 failed three tests on real processes, with its cores mostly idle. Only the messages survived. We suspected the speed work: the fence of 2.3 s, early commits, and fetch sessions on I/O threads.

| Test | In CI | Run again, many at a time on a saturated machine | With a step of all wall clocks |
|---|---|---|---|
| `returning-coordinator-fails-commits-of-kafkajs` | 20 of 20 commits fail with "an old epoch" | 0 failures in 216 | 70 s: the same words, also on 0.4.0 |
| `librdkafka-hangs-after-a-blackout` | "the producer has failed" | 0 in 130. No producer ended in 80 runs with twelve producers and twelve blackouts either. | 70 s: a fatal error of the producer in 6 runs of 8 |
| `a_reloaded_proxy_frees_every_client_…` | All clients of four libraries wait 15.1 s | 0 in 99, with franz-go's busy producers and narrow consumers | 15 s: every kind of client of Java and librdkafka waits 15.0 or 15.1 s |

**Why we think that the clock stepped.** KafkaJS starts its producer only once, so only a time-out can raise its epoch, and the case keeps its transaction open for 5 s of the 60. The two cases begin within seconds of each other,
and both carry an open transaction over to a new coordinator. A real stall of a minute would have failed their neighbours too. A real outage frees clients at different times: in the 99 runs they waited from 0.3 to 5 s.
A virtual machine that is paused, and whose wall clock is then set, shows all this. **It is not proved.** A failed test now says by how much the clock stepped while it ran.

The first two were [a bug of Shoal's](bugs/leap-of-the-clocks-aborts-transactions.md). With its fix and the same step they held in 4 runs of 4, and 8 of 8. The third was one of [the test's stopwatch](replaced-tests-0.5.0/stopwatch.md). Other cases still read `time.time()`.

## The age of a transaction at a new coordinator

| Option | |
|---|---|
| By the date, as before and as in Kafka | A leap aborts it. |
| Begin the time-out anew | Coordinators that keep changing would hold readers for good. |
| By the date, but with a few seconds at least | It saves the two cases, and no long transaction. |
| By the running time since its own record arrived | A flushed record is only as old as the last of its segment, so a busy log would begin anew. |
| Store the age, and write it again now and then | A new field, and writes from a transaction that does nothing. |
| **By running time since the log's last batch, with records dated anew after a leap** | Chosen. |

The first version wrote those records as soon as it saw the leap, and so after every blackout. A coordinator whose log takes no writes would then have started over again and again. They now wait for the next record.

The twelve producers twice got an abortable "Broker handle destroyed without termination". That is librdkafka's own, and they went on.
