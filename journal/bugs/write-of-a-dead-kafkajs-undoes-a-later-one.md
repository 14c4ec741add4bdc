# write-of-a-dead-kafkajs-undoes-a-later-one

**Status:** open, no time. **Kind:** B.

**Feature:** producing. **Title:** A write of KafkaJS can be stored after its client has gone, behind later ones.

**What is left:** If the link between a gateway and a leader fails for a second or two, a write whose client has closed its connection meanwhile is still stored, behind records that others have sent since. In a compacted topic it replaces their values.

**Met:** in one fault.

**Test:** `write-of-a-dead-kafkajs-undoes-a-later-one`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** KafkaJS sent a record during a cut of one second, and was killed. Half a second later another producer had a record confirmed in that partition. The first was stored behind it, in six runs of seven.
It came first without the cut, and on 0.5.0, where the client writes to the leader. That breaks N8 and P16.

**The cause.** A leader begins a tunnel's request as it arrives, and the gateway's `Close` lies behind it in the same stream. Nothing asks whether its client is still there, although the gateway has long known.

**A fix to try:** Have a leader probe before it begins a write that has been long on its way, which it can tell by the gateway's clock. A look at what follows in the stream would not do if the close is lost.
