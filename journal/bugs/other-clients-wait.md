# other-clients-wait

**Status:** open, no time. **Kind:** E.

**What is left:** KafkaJS and kafka-go wait 10 to 25 s through a rack's loss, and report errors, even with floating addresses. On saturated cores, Sarama's consumers have waited up to 27 s, which no test shows. The case `other-clients-wait` shows it for KafkaJS, and is expected to fail.

**Met:** in one fault.

**Found by:** runs of other clients through a rack's loss.

[clients.md](../../docs/clients.md) has the runs. The waits are those clients' own pauses after an error. No further fix was tried.

In the case, the coordinator of a consumer loses power. The consumer read nothing for 8 s and reported a crash, and without the fault the case holds. Its pauses are drawn at random, so the case is marked as depending on luck.

**Why this is not called a limit.** In KafkaJS 2.2.4 a consumer looks for its coordinator only when it joins, and joins again only on a broker's error (`consumer/runner.js`). A refused connection merely uses up its five retries.
An heir that accepted connections at the dead broker's address, and answered NOT_COORDINATOR, would probably spare it the crash. Heirs [refuse them for Java's sake](../floating-addresses.md), so one would have to tell the clients apart. That was not built.
