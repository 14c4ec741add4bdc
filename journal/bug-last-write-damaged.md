# last-write-damaged

**Status:** partly fixed. **Kind:** A.

**What is left:** if a broker crashes within about a second of a write, and that write is then damaged, a single copy loses it with only a warning in the log. Keep more than one copy. The second half of the test below shows it.

A single copy's last acknowledged write was damaged after a clean stop. The start took it for a torn write, and dropped it with no alarm.

A clean stop now notes the number of the last synced frame in a file's name ([`id.frames.N`](bug-missing-journal.md)). A start that does not reach that frame
knows of a loss. We chose a name over an empty last frame because it needs no room on a full disk, and survives the loss of the journal's files.

After a crash, a frame that was synced and then damaged leaves the same bytes as one that was torn before its sync returned. Only a second synced write before each
acknowledgement could tell them apart, and to count every torn write as a loss would make each blackout wait for an override. So the start logs a warning, and
keeps the frame in `journal-torn.lost` if there is room. The next such frame replaces it.

`a_damaged_last_write_is_a_loss_after_a_clean_stop_and_is_kept_after_a_crash` (`storage/tests/store/starts.rs`) shows both halves, and fails without the note. The case holds.
A clean stop costs one rename and one sync more.
