# cut-off-broker-keeps-kafka-go-out

**Status:** open, tried. **Kind:** C.

**What is left:** A group's member of kafka-go cannot start if the first broker of its list is cut off from the others.

**Met:** in one fault.

**Test:** `cut-off-broker-keeps-kafka-go-out`.

**Found by:** an independent check of 0.3.0.

kafka-go takes its next seed only if it cannot connect. A reset, which [mends KafkaJS](cut-off-broker-keeps-new-clients-out.md), was tried in vain.

**A fix to try.** Answer a connection's first FindCoordinator from the old image, if that names another broker.
