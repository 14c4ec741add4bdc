# librdkafka-hangs-after-a-blackout

**Status:** fixed. **Kind:** C.

**Found by:** the test `librdkafka_bills_each_trip_once`.

**How it showed.** A stock transactional producer of librdkafka (2.16.2) that commits offsets often hung for good in `send_offsets_to_transaction`, once all brokers had been down at the same time.
The setting `metadata.recovery.strategy=none` seemed to avoid it.

[The entry on transactions](../transactions.md#librdkafka-after-a-blackout) has the first findings.
An independent check showed it again with the case, which holds with the setting. The audit does not show it, since it kills and restarts its applications.

## After one broker's crash

The setting did not end it: the test hung again in a run from a fresh clone. Forty copies were then run side by side, four times.

| The producer | Hung, of 40 |
|---|--:|
| With the setting, and its debug log | 5 |
| Also with `enable.sparse.connections=false` | 4 |
| With a time-out of 8 s on the call, and a restart after two. No restart came, so the call seems not to return. | 10 |
| With a thread that restarts the program after 15 s | 0, and 6 restarted |

Each hang that was looked at began when the group's coordinator was killed. In the debug log, AddOffsetsToTxn succeeds, and the client wakes that broker's handle, which logs "Handle is terminating" from then on and never connects.
A first guess was a lost wake-up of a sparse connection. It now seems that the client retires the handle when the fenced broker leaves Metadata, and still has it in its cache of coordinators.

## The cause, from the client's source

In `rdkafka_coord.c`, the search for a group's coordinator has no timer. It takes a step only when some connection of the client comes up or goes down, and it asks anew at most once a second.
While a dead coordinator is still listed, the failed attempts to connect to it supply those steps. A retired handle makes no attempts, and retiring does not take it out of the cache. So if the last
change of any connection falls within a second of the last question, nothing ever happens again. A handle is retired when its broker leaves Metadata, and every handle is when the client bootstraps again.

## What a broker can do

| Option | Verdict |
|---|---|
| Keep a fenced broker in Metadata, for everybody or only for this client | Not built. After a blackout the client retires every handle with no broker's word. It was also [tried for consumers](librdkafka-deadlock.md), and made 18 of 20 wait. |
| Never name a dead coordinator | Not built. The cached one was alive when it was named. |
| Hang up on any new connection of librdkafka that stays silent | Not built. An idle kcat looks the same, and exits when its only broker hangs up. |
| **The transaction's coordinator hangs up when the offsets do not come** | Built, in `api/src/transactions/hang_ups.rs`. A connection that closes is the step that the client waits for. |

The coordinator has answered AddOffsetsToTxn, and the group's leader asks it for a permit when the offsets arrive. It hangs up if 1.5 s pass without that in the present leader epoch of the group's
partition, provided that this has a leader. It does so at most five times for a transaction.

The hard part is that the client connects again, or to a new coordinator, without saying who it is. So a transaction's record keeps a checksum of its client's address and software. While the producer of an
open transaction has not been heard from, a connection with that checksum which has asked for nothing but versions, a login and metadata is taken for it.

**The tests.** `librdkafka_bills_each_trip_once` has its stock producer back, with no restart, and passed 40 runs of 40, twenty at a time. The case of this name held in 4 runs of 4, against 2 of 4 without the fix.
Four tests in `transaction_coordinator/hang_ups.rs` hold the rule and whom it spares.

**The cost.** The producer goes on up to 1.5 s after its group has a coordinator again. If it has died instead, a silent connection of the same software on its machine may be closed, five times in all.
Behind several proxies, a new connection may come from another address, and is then not recognised. The hang was not tried against Kafka.
