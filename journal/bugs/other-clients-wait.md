# other-clients-wait

**Status:** open, no time. **Kind:** E.

**What is left:** KafkaJS and kafka-go wait 10 to 25 s through a rack's loss, and report errors, even with floating addresses. On saturated cores, Sarama's consumers have waited up to 27 s, which no test shows. The case `other-clients-wait` shows it for KafkaJS, and is expected to fail.

**Met:** in one fault.

**Found by:** runs of other clients through a rack's loss.

[clients.md](../../docs/clients.md) has the runs. The waits are those clients' own pauses after an error. No fix was tried in this round.

In the case, the coordinator of a consumer loses power. The consumer read nothing for 8 s and reported a crash, and without the fault the case holds. Its pauses are drawn at random, so the case is marked as depending on luck.
