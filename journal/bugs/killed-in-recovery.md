# killed-in-recovery

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A single copy's write-ahead log was damaged, and its broker was killed during the start that found this. After the next start 90 of 100 records were gone,
and the status was Healthy.

The frames behind the damage were the only evidence of the loss, and the start erased them before it gave up the disk's id. It now
[records the loss first](damage-destroys-the-rest.md): `Replay::survey` changes nothing, and `Replay::finish` comes after the id is durably gone.

`wherever_a_start_is_cut_short_the_loss_is_known_and_the_sound_records_are_kept` (`storage/tests/store/starts.rs`) stops a start at every disk call, with and without a
power cut. It fails if the id is given up after the erasing. The case holds. The fix costs nothing.

The simulator's seeds now cut such starts short too (`sim/src/chaos/bad_start.rs`). Seed 410 caught the planted bug `loss-is-recorded-after-the-erasing`.
