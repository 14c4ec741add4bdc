# login-test-is-weaker

**Status:** open, tried. **Kind:** E.

**What is left:** CI lets a login beside a flood from 2,000 addresses take 4 s on real processes, where the goal is 1 s, so a slower login path could go unnoticed; `hostile::strangers_at_thousands…` prints the time, and no test can show the gap.

The test first demanded 1 s, failed on a busy machine, and was then ignored. It runs again, with the limit of the other floods. The scheduler's model still demands 1 s, on a clock of its own, but has no sockets or passwords.

With a development build, the longest login of a run took 0.3 to 1.0 s where the test had cores, and up to 2.9 s where it had to share them.

We tried counting the second in the data thread's CPU time, which was 250 to 690 ms. An independent check pointed out that the flood keeps that thread busy while the test's own thread waits for a core,
so the verdict would still have depended on the machine.
