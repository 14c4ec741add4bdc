# odd-session-hangs-broker

**Status:** fixed. **Kind:** C.

**Found by:** a seed of the simulator, once its operator could set the session of consumers.

**How it showed.** A seed never ended. The data thread was in the timers of a group, at the same moment for ever.

**The cause.** A new coordinator notes the silence of its members in sixteenths of their session. If that was an odd number of milliseconds above 16 s, a step ended on half a microsecond.
The alarm was rounded down, found that the step had yet to pass, and was set for the same moment again. Any client of a classic group can choose such a session.

**The fix.** A step is a whole number of milliseconds (`groups/src/silence.rs`).

**The tests.** `a_step_has_passed_when_its_alarm_rings`.

**The cost.** None.
