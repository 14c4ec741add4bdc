# cut-off-broker-keeps-kafka-go-out

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** A group's member of kafka-go could not start if the first broker of its list was cut off from the others.

**The cause.** kafka-go takes its next seed only if it cannot connect. A reset, which [mends KafkaJS](cut-off-broker-keeps-new-clients-out.md), was tried in vain.

**The fix.** That broker [names a coordinator before it hangs up](hang-ups-end-consumers-of-kafkajs.md).

**The tests.** The cases `cut-off-broker-keeps-kafka-go-out` and `cut-off-coordinator-keeps-kafka-go-out`, which failed before.

**The cost.** If that broker was the coordinator itself, it guesses the successor anew for each connection. With three copies half of the guesses are wrong, and each costs kafka-go 5 s.
