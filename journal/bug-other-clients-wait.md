# other-clients-wait

**Status:** open, no time. **Kind:** E.

**What is left:** KafkaJS and kafka-go wait 10 to 25 s through a rack's loss, and report errors, even with floating addresses. No test is marked for this.

[clients.md](../docs/clients.md) has the runs. The waits are those clients' own pauses after an error. No fix was tried in this round.
