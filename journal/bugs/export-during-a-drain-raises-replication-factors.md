# export-during-a-drain-raises-replication-factors

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** `export` is not one confirmed image.

**What is left:** `shoal export` can write too high a replication factor while replicas move, and leave out a new topic while a broker is cut off.

**Met:** in one fault.

**Test:** `export-during-a-drain-raises-replication-factors`, `export-leaves-out-a-topic-while-a-broker-is-cut-off`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Two of 4 to 10 exports said 4 for topics of 3. Two of six lacked a confirmed topic, and ended with 0. It breaks Q48.

**The cause,** by reading. `topics` asks several questions, of different brokers and at different times.

**A fix to try.** One question, answered from one confirmed image.
