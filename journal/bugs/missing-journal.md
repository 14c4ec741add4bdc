# missing-journal

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

The two files of a stopped broker's write-ahead log were removed. The start made them anew and kept the disk's id, so a single copy lost its last 100 records
with no alarm, and any copy counted as a full witness. Files that were emptied or cut short had the same effect.

A journal cannot show that its own end is missing, so the folder now says what to expect (`storage/src/journal/reach.rs`). The disk counts as another if:

- it has an id or a checkpoint, and one of the two files is missing;
- the journal ends before the frame that the name `id.frames.N` gives, which each start and each clean stop bring up to date;
- one of the two files is empty, or ends with a frame. Each now always has a block behind its last frame.

**Tests.** `a_wal_that_is_removed_or_cut_anywhere_is_missed_once` and `after_a_clean_stop_no_harm_to_the_wal_loses_anything_unnoticed` in
`storage/tests/store/starts.rs`, and the script `copies_whose_write_ahead_logs_were_all_emptied_do_not_pass_for_whole`. The first two fail with these rules taken out. The case holds.

The simulator now checks at every start that a disk which has lost nothing keeps its id. Seed 24 broke that with our first version. A write that was in flight while its
file was shrunk brought back the old size, so later frames were written with no block behind them. That is mended too (`Journal::cut_meanwhile`).

**Cost.** A start writes two more blocks. A folder of a6a1108 has format 5, and is refused untouched, as before this fix.

**Limits.** After a crash, a log with other copies may not notice [zeros in place of its newest frames](zeroed-journal.md), or the loss of the end of a *shared* file. It is then an old disk.
A single copy does notice, by its receipts.
