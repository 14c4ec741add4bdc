# probe-ends-consumers-of-kafkajs

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A reset connection can end a KafkaJS application.

**What is left:** If a connection of KafkaJS is reset just after a broker has sent an answer's first byte by itself, the application can end with an uncaught RangeError.

**Met:** in rare faults.

**Test:** `probe-ends-consumers-of-kafkajs`.

**Found by:** an independent check of the fixes.

**How it showed.** Producers ended amid an upgrade with faults. The case takes 80 to 260 resets of all of a broker's connections. No record was seen to be lost. 0.3.0 has it too.

**The cause.** To learn whether a client still waits, a broker [probes](../late-requests.md) with the answer's first byte. KafkaJS 2.2.4 keeps what it has buffered when it connects again.
The stale byte shifts the next answer's length, and `processData` throws in a socket's handler, where the application cannot catch it. With a `socketFactory` that holds a lone byte back, as in the case's control, it does not happen.

**Why it is open.** We weighed two fixes, and built neither:

- Without the probe, a commit or an end of a transaction that KafkaJS has given up could undo a later one. That is worse than a crash.
- KafkaJS ignores a whole frame with an unknown correlation id, which could be its probe. But nothing tells it for sure from other clients that do not name their software, and to those such a frame breaks the protocol.

**A fix to try:** Send that frame where the client id is KafkaJS's default. The whole fix is for KafkaJS to clear its buffer with its socket.
