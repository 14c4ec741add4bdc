# commit-stays-torn-below-the-minimum

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** A transaction wrote to two topics, of which one has `min.insync.replicas=3`. A follower was stopped before the commit. After 30 s only the other topic's record could be read.

**The cause.** A marker was refused below the topic's minimum, like any write.

**The fix.** A leader appends a marker whenever the high watermark can pass it. It still confirms the marker only once the minimum holds it, so the coordinator keeps its decision until then.

**The tests.** The case of this name. `late-marker-makes-a-standby-skip-work` had held its marker back by this bug. It now stops one of a topic's two copies, still asserts that the marker is late, and still fails on 0.3.0.

**The cost.** None.
