# returning-coordinator-fails-commits-of-kafkajs

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** The coordinator of 20 producers of KafkaJS was paused for 5 s amid one transaction, and got its job back amid the next. Then 11 of their commits failed with "Closed connection". No release had this cause.

**The cause.** The fix of [late-end-of-kafkajs-outlasts-its-coordinator](late-end-of-kafkajs-outlasts-its-coordinator.md) closed a connection whose EndTxn might be left over from the former term. KafkaJS does not repeat that request.

**The fix.** The close is undone for a client that may be KafkaJS, which is probed as before. That client cannot meet the other bug, since it begins no transaction after an EndTxn without an answer. The close stays for one that is known as Sarama, which may send the same versions.

**The tests.** The case.

**The cost.** The other bug is open again for a client that sends KafkaJS's versions, names no software and has a client id of its own. It takes a proxy, and has not been shown on real processes.
