# deposed-leader-answers-a-session-with-no-news

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A leader was cut off together with one other broker, and replaced. For 30 s, incremental fetches were told no error and no change.

**The cause.** A session looks only at the cursors that are marked, and nothing marked an idle one.

**The fix.** A broker without a controller wakes all its readers whenever another peer has been silent for 3 s. They then come to the read barrier, and fail there. [The client may still not get away](two-cut-off-brokers-keep-their-producers.md).

**The tests.** The case `deposed-leader-answers-a-session-with-no-news`, which failed before.

**The cost.** Until then a session is told nothing of an idle partition, and keeps the end that it had. To confirm every idle partition in every fetch would undo what sessions are for.
