# A check of the fixes for slow networks and overload

An independent check of commit 204702357, on real processes and six cores of a crowded machine. Each row is one run of one to two minutes, unless it says otherwise.

## Found

- [quiet-kafkajs-loses-confirmed-records](bugs/quiet-kafkajs-loses-confirmed-records.md): lost data with no fault, which 0.5.0 does not have.
- [overload-on-far-links-stops-light-writers](bugs/overload-on-far-links-stops-light-writers.md), where 0.5.0 is worse.

## What else was run

On the wires, a checker read back the light writers' records, and found none lost, moved or repeated. The heavy producers' records were only counted.

| Trial | Outcome |
|---|---|
| Nine brokers at 1 s, without TLS: the controller's rack is lost | New leaders in 6.5 s, writes in 10.1 s, and whole 22 s after its return |
| 3 MB a second at 800 ms | Calm. 0.5.0 dropped copies and moved leaders. |
| A rack goes dark at 2 ms: in the calm, after a return, after stalls, after 0.6 s without packets | New leaders in 0.32 to 0.36 s, as on 0.5.0 |
| Three times 40 Mbit/s, to one partition | About 94% acknowledged; light writers within 1.8 s |
| The same to twelve partitions, with queues of 1 s and `batch.size` of 16 KB | About 74%; within 3 s; no leader moved; 8 partitions briefly lacked a copy |
| One machine is off for 20 s, at 40% of the links | Whole within 21 s, and drained within 31 s |
| Stalls of 2 s at 70% of the links, on three and on six brokers | No leader moved. A stalled controller is replaced. One run of three brokers refused two writes, with a gap of 7 s. |
| One broker's link falls to 10 Mbit/s | Demoted within seconds, as on 0.5.0, and the load goes on |
| A broker is paused, or its syncs take 20 s, at 12 MB a second | Light writers within 5.6 and 4.4 s. The pause was the same on 0.5.0. |
| A rolling upgrade from 0.5.0, under load | Light writers within 0.5 s; no heavy write failed |
| Sarama, franz-go and librdkafka, with and without transactions, aiokafka and kafka-python, after 50 hours of silence | Nothing failed, was lost or was stored twice. Nor with KafkaJS, if its records have keys. |

**A trap.** Threads of librdkafka spin while their writes wait. They starved the switch, and three runs on six brokers looked like a collapse. The one that was repeated with the producers at a low priority held. The rows of overload above lacked that guard, so their shares may be too low.

## The tests that were changed

| Test | Verdict, by reading |
|---|---|
| `check_answers` in the simulator | **Weaker than the new N7.** Progress of any log that the broker leads excuses every write there, up to its time-out. A stuck partition beside a busy one is no longer held to 5 s. Any change of the sum counts, even a truncation or a leader that moves. **Since restored:** only a write's own partition, and the links to the followers that lack it, excuse it, and only by a rise. |
| The simulator's producer | **Weaker than needed.** Once a seed allows evictions or skips time, any batch in its turn may get the gap's answer any number of times. One refusal for each connection, of a producer that can have been forgotten, would do. |
| The two in `write_stalls.rs` | The demands are the same, but with time-outs of 2.8 s. They no longer say what a client with 5 s or a stock 30 s gets. **Since restored:** both also run with those, which showed [a bug](bugs/late-answers-pass-for-healthy.md). |
| `a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted` | As strict: only its setting up has changed. |
| `uplink.rs` | A kinder model for every seed, since short streams take no share. No check has changed. |
| The quorum's stand-in controller | No check has changed. It now refuses a stale registration, so those tests no longer meet one. |
| The liveness check's fair weather and starved voters, and the cases that lost their `fails` | Stricter |

## Leads

- `forget_old_batches` goes by the records' own timestamps. Once half of the budget is used, a retry of a fresh batch with old event times may be unknowable. [That was shown, and is fixed](bugs/backdated-records-are-stored-twice.md).
- A connection times 1,024 gaps at most. A forgotten producer of more partitions on one broker may wait for several rounds.
- A forgotten producer whose client reconnects after each refusal can never begin. None of those above does.
- The broker with the narrow downlink was returned to service once, and lagged again 2 s later. 0.5.0 kept it demoted.
- With queues of 1 s, less than 80% was acknowledged. Plain TCP was not measured there.
- Not tried: TLS, the long tail of round trips, overload of disks or cores, overload by Java, and transactional KafkaJS after a silence.
