# last-write-damaged

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A single copy's last acknowledged write was damaged. The start took it for a torn write, and dropped it with no alarm.

**After a clean stop,** the number of the last synced frame is in a file's name ([`id.frames.N`](missing-journal.md)). A start that does not reach that frame
knows of a loss. We chose a name over an empty last frame because it needs no room on a full disk, and survives the loss of the journal's files.

**After a crash,** a frame that was synced and then damaged leaves the same bytes as one that was torn before its sync returned. To count every torn write as a loss would make each
blackout wait for an override. Only a second synced write before the acknowledgement can tell the two apart, and a single copy now makes it: see [zeroed-journal](zeroed-journal.md), also for the cost.
A last frame without a receipt was never acknowledged on this disk's word alone. It is kept in `journal-torn.lost` if there is room, with a warning.

Tests, in `storage/tests/store/starts.rs`: `a_damaged_last_write_is_a_loss_after_a_clean_stop_and_is_kept_after_a_crash` fails without the note, and
`a_damaged_last_write_with_a_commit_record_is_a_loss_even_after_a_crash` fails with the planted bug `receipts-are-not-read`. The case holds. A clean stop costs one rename and one sync more.
