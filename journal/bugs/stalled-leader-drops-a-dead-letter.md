# stalled-leader-drops-a-dead-letter

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** A leader with old metadata drops a dead letter.

**What is left:** A record that is rejected just after its group was given a topic for dead letters can get no letter, if its leader has stalled.

**Met:** in one fault.

**Test:** `stalled-leader-drops-a-dead-letter`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The leader stalled for 1.5 s. The rejection was confirmed, and no letter was ever written. It breaks S4, P16.

**The cause,** by reading. `Run::dead` settles a record at once if the local image names no topic.

**A fix to try.** Save it as dead, and bury it only after a read index.
