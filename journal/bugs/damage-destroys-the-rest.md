# damage-destroys-the-rest

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a blackout each of three disks had one flipped bit, in different records of its write-ahead log. The three starts erased 70 of 100
acknowledged records from every disk. The case `recovery-erases-sound-records` shows the same on one disk.

A start must erase the frames behind the first bad one, since their numbers are used again. It did so before anybody knew whether another copy had them.

A start now has four steps (`storage/src/store/recovery.rs`). It looks, records any loss by giving up the disk's id, keeps what it cannot use, and only then erases.
It keeps the blocks behind the damage, with the damaged frame, in `journal-frames.lost`. It also keeps what segments hold beyond the checkpoint, which it
used to remove on the belief that the journal had those batches. `shoal losses read` prints every batch in such a file whose checksum is right.

The records are kept, and are not put back into the log. If every copy is damaged, the partition waits for an override, and an operator writes them again.

**Tests.** `wherever_a_start_is_cut_short_…`, `the_sound_batches_of_a_damaged_frame_are_kept` and `what_segments_hold_beyond_the_checkpoint_…` in
`storage/tests/store/starts.rs`. They fail with the keeping taken out. Both cases hold.

**Cost.** The files stay until an operator removes them, and `shoal losses` does not count them. A broker that has no room for them, even with its reserve,
does not start until it has, and says so. The simulator allows that only for a disk that it has damaged.

The simulator's seeds now check this too (`sim/src/chaos/bad_start.rs`). Seed 239 caught the planted bug `start-erases-what-it-has-not-kept`.
