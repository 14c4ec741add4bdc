# new-disk-false-alarm

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, in the simulator's seeds.

In seed 7103857 of an earlier commit, a new disk filled before its first checkpoint, power failed, and a false loss alarm followed. A start takes a segment with neither a frame nor a checkpoint for all that
is left of a store which has lost both.

A store now writes no segment until its first frame is synced (`Journal::has_begun`). That was in a1e97be already, with the regression `a_new_disk_that_fills_before_its_first_frame_has_lost_nothing` and the planted
bug `segment-comes-before-the-first-frame`. We matched it to the seed by its description, and did not replay the seed.

The class now has a check: in every run of the simulator, a disk that was not damaged must keep its id at every start. `no_power_cut_makes_a_sound_disk_count_as_another` cuts the power at every disk call of a new store.
