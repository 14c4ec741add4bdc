# bad-job-takes-its-neighbours-along

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** A share group gives up good jobs beside a bad one.

**What is left:** A share group gives up records that no member has begun, if they are released together five times, as franz-go does when it closes. Give the group a topic for dead letters.

**Met:** in one fault.

**Test:** `bad-job-takes-its-neighbours-along`, `clean-restarts-give-up-jobs`.

**Found by:** an independent check of 0.5.0.

**How it showed.** One job that made a worker panic took 289 of 299 good jobs with it. Five clean restarts cost 200 of 300. Kafka loses none. It breaks Q16, Q18.

**The cause,** by reading. `Window::offer` lets a last delivery go alone only after a lapsed lock, and not after a release.

**A fix to try.** Let every last delivery go alone.
