# take-over-declined

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

In seed 31008981 of `5f19665`, three of five voters were wiped, and a survivor was restarted with the term that it had named. It declined to take over, and did not say which of three reasons it had.

We replayed the seed at that commit. The former controller had survived and had stepped down 19 s before. But the network had held packets back for about that long, and the new run held one of its pulses as fresh. It gave up for good.

The run now asks the controller of whom it has heard. If that answers this run without a pulse, the old one counts for nothing. A controller that does not answer still calls the take-over off, since it may be alive. The refusal names its reason.
`own_word::a_take_over_is_not_called_off_by_the_late_words_of_a_leader_that_has_stepped_down` failed without this. It costs four small messages a second for three seconds.
