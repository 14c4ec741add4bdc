# woken-broker-says-ready

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, in the storm.

An independent check met this in the storm, with seed 710301 on `eaaf552`. A broker was paused for 10 s and could hear nobody. Four requests that had waited for it were answered with 200 as it woke,
7 s after the others had fenced it. P76 promises 200 only while the broker serves and has a controller.

The cause, by reading: `Control::sample` reports the quorum's status and the registration as of the control thread's last turn. After a pause, a sample can be taken before any timer has noticed the silence.

The case failed in both of its runs on `eaaf552`, and holds when the broker is only cut off.

**The fix.** A sample names no controller if the control thread's last turn is over 3 s old, nor for 4 s after such a pause. By then old word from its sockets has run out, and a controller has missed its voters.

**An attempt that failed.** We first doubted only until the next turn. The script passed, and the case did not: that turn may come before the question, and still believe in a controller.

**The test.** `stalls::a_broker_that_was_fenced_during_a_pause_is_not_ready_as_it_wakes` failed without the fix, and in its present form with that first attempt. The case holds.

**The cost.** A broker whose control thread has stood still for 3 s fails `/readyz` for 4 s more, even if nobody has fenced it.

**An independent check** of the first attempt found that a broker which is cut off only 2 s into its pause takes the word in its sockets for new. It was ready in 35 of 40 answers over its first 4 s.
That is the case `woken-broker-believes-old-word`, which now holds too.
