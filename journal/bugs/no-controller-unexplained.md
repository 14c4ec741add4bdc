# no-controller-unexplained

**Status:** fixed. **Kind:** C.

**The bug,** in 0.5.0. Voters that got the processor only once a second or less could leave brokers without a controller for over 25 s.

**Found by:** a run of 1,000 brokers, before the survey of `a6a1108` listed it.

Two causes of such waits were found and mended afterwards ([starved-voters](../starved-voters.md)). That run was not repeated, so we do not know that they were its causes. No further fix was tried.

The simulator now shows the same symptom. With the controller's rack gone and the other voters' turns 1 to 2 s apart, there is no moment in 25 s at which every broker knows of a controller. It was so with longest waits of 1, 1.5, 2 and 3 s, and is not at 0.7 s.
Our reading is that a round trip between two such voters outlasts the limits of silence, which are fixed at 1 to 3 s. That fits a load average of 387 on 32 cores, but the run's logs are gone.

On separate machines, [300 brokers at 16 times the target's rate](../where-the-time-goes.md#more-load-until-it-breaks) took 12.6 s to elect a controller and 16.8 s to fence a lost rack. Connects between living brokers then often ran into their fixed 500 ms.

**The fix.** Connects are no longer given up, and the limits of silence grow by [the measured round trip](../slow-networks.md), which includes the waits for a core. Data threads give way to the control thread.

**The test.** `voters_whose_turns_take_seconds_give_word_of_a_controller` was expected to fail, and passes. The runs of 300 and of 1,000 brokers have not been repeated.
