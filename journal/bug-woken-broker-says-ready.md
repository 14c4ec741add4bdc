# woken-broker-says-ready

**Status:** partly fixed. **Kind:** E.

**What is left:** A broker that wakes from a long pause, and has been cut off during it, answers `/readyz` with 200 for about 3.5 s although it has been fenced. Nothing is lost. Let scripts wait on `shoal status` too, as the runbook does. The case `woken-broker-believes-old-word` is expected to fail.

An independent check met this in the storm, with seed 710301 on `eaaf552`. A broker was paused for 10 s and could hear nobody. Four requests that had waited for it were answered with 200 as it woke,
7 s after the others had fenced it. P76 promises 200 only while the broker serves and has a controller.

The cause, by reading: `Control::sample` reports the quorum's status and the registration as of the control thread's last turn. After a pause, a sample can be taken before any timer has noticed the silence.

The case failed in both of its runs on `eaaf552`, and holds when the broker is only cut off.

**The fix.** A sample names no controller if the control thread's last turn is over 3 s old, so such a broker is not ready until it has taken a turn. It costs nothing.
A broker that hears its peers may then take old word from its socket for new, for the moment until the fence reaches it, as any broker may just after it was fenced.

**The test.** `stalls::a_broker_that_was_fenced_during_a_pause_is_not_ready_as_it_wakes` failed without the fix.

**An independent check** found that the first case and the script cut the broker off as the pause begins, while the storm had done so 2 s into it. Word from those seconds lies in its sockets, and is taken for new.
On `4dfaef2` such a broker was ready in 35 of 40 answers over its first 4 s, in three runs of three. Without the pause it was in none.
