# no-controller-unexplained

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** Voters that are starved of CPU can leave the cluster without a controller.

**What is left:** Voters that get the processor only once a second or less can leave brokers without a controller for over 25 s, as in one run of 1,000 brokers on one machine. Give the voters CPU of their own. `starvation::voters_whose_turns_take_seconds_give_word_of_a_controller` is expected to fail.

**Met:** in overload.

**Test:** `voters_whose_turns_take_seconds_give_word_of_a_controller`.

**Found by:** a run of 1,000 brokers, before the survey of `a6a1108` listed it.

Two causes of such waits were found and mended afterwards ([starved-voters](../starved-voters.md)). That run was not repeated, so we do not know that they were its causes. No further fix was tried.

The simulator now shows the same symptom. With the controller's rack gone and the other voters' turns 1 to 2 s apart, there is no moment in 25 s at which every broker knows of a controller. It was so with longest waits of 1, 1.5, 2 and 3 s, and is not at 0.7 s.
Our reading is that a round trip between two such voters outlasts the limits of silence, which are fixed at 1 to 3 s. That fits a load average of 387 on 32 cores, but the run's logs are gone.

On separate machines, [300 brokers at 16 times the target's rate](../where-the-time-goes.md#more-load-until-it-breaks) took 12.6 s to elect a controller and 16.8 s to fence a lost rack. Connects between living brokers then often ran into their fixed 500 ms.

**After 0.5.0.** Connects are no longer given up, waits grow by [the measured round trip](../slow-networks.md), and data threads give way to the control thread. That mended the run of 300 brokers, which [now elects in 0.7 s](../full-size-in-turn.md#more-load).
It does not mend the script: a voter takes no measure from a turn that was late itself, so one whose every turn is late stretches nothing. It then also advises a take-over. To try next: count a voter's own gaps between turns as part of its round trip.
We once listed this as fixed. The script had stopped failing *with its expected words*, since a stricter check of liveness failed first, and we took that for a pass.
