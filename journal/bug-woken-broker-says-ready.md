# woken-broker-says-ready

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that wakes from a long pause can answer `/readyz` with 200 for a moment, although it has been fenced meanwhile. Nothing is lost. Let scripts wait on `shoal status` too, as the runbook does. The case `woken-broker-says-ready` is expected to fail.

An independent check met this in the storm, with seed 710301 on `eaaf552`. A broker was paused for 10 s and could hear nobody. Four requests that had waited for it were answered with 200 as it woke,
7 s after the others had fenced it. P76 promises 200 only while the broker serves and has a controller.

The cause, by reading: `Control::sample` reports the quorum's status and the registration as of the control thread's last turn. After a pause, a sample can be taken before any timer has noticed the silence.

The case failed in both of its runs on `eaaf552`, and holds when the broker is only cut off. It is marked `luck`, since the request races with the first turn.
