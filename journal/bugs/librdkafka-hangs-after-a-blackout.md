# librdkafka-hangs-after-a-blackout

**Status:** open, no time. **Kind:** C.

**What is left:** A stock transactional producer of librdkafka (2.16.2) that commits offsets often hangs once all brokers have been down at the same time. It can also hang after its group's coordinator alone was killed, even with `metadata.recovery.strategy=none`. Nothing is lost. Give it that setting, and restart it if `send_offsets_to_transaction` takes 15 s. The case `librdkafka-hangs-after-a-blackout` is expected to fail.

**Met:** in one fault.

**Found by:** the test `librdkafka_bills_each_trip_once`, which has since been given that setting.

[The entry on transactions](../transactions.md#librdkafka-after-a-blackout) has what is known of the cause, which seems to lie in the client. Nobody has tried it against Kafka, or looked for a way in which a broker could avoid it.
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
A first guess was a lost wake-up of a sparse connection. It now seems that the client retires the handle when the fenced broker leaves Metadata, and still has it in its cache of coordinators. Kafka leaves fenced brokers
out too, but was not tried. Keeping a fenced broker in Metadata for a while might avoid it, and was not tried either.
