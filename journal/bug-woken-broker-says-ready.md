# woken-broker-says-ready

**Status:** fixed. **Kind:** E.

An independent check met this in the storm, with seed 710301 on `eaaf552`. A broker was paused for 10 s and could hear nobody. Four requests that had waited for it were answered with 200 as it woke,
7 s after the others had fenced it. P76 promises 200 only while the broker serves and has a controller.

The cause, by reading: `Control::sample` reports the quorum's status and the registration as of the control thread's last turn. After a pause, a sample can be taken before any timer has noticed the silence.

The case failed in both of its runs on `eaaf552`, and holds when the broker is only cut off.

**The fix.** A sample names no controller if the control thread's last turn is over 3 s old, so such a broker is not ready until it has taken a turn. It costs nothing.
A broker that hears its peers may then take old word from its socket for new, for the moment until the fence reaches it, as any broker may just after it was fenced.

**The test.** `stalls::a_broker_that_was_fenced_during_a_pause_is_not_ready_as_it_wakes` failed without the fix.
