# deposed-controller-says-yes

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A controller that had been frozen and replaced confirmed a change that changed nothing in its own stale image. Records were then deleted
by the setting that its successor held.

An answer that needs no entry now waits for a read that the voters confirm (`node/src/control/office.rs`). Besides, such a controller
gives no echo, so the request is never passed on: see [healthy-from-the-past](healthy-from-the-past.md). The same holds for a DeleteAcls that matches nothing there.

The case holds, and the script is `old_settings::a_deposed_controller_does_not_say_that_a_setting_is_in_force`. The wait costs up to one heartbeat.
