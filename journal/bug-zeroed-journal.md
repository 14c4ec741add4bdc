# zeroed-journal

**Status:** partly fixed. **Kind:** A.

**What is left:** If a broker crashes, and zeros then take the place of what it wrote in its last second or two, a single copy loses that with no alarm. After a power cut it can be the last half minute or so. Keep more than one copy. `zeros_in_place_of_the_last_frames_are_a_loss_even_after_a_crash` is expected to fail.

An independent check of [missing-journal](bug-missing-journal.md) found this. The write-ahead log is prepared with zeros, so zeros in place of its last frames, as a discard or a file system's repair
leaves them, look like its end. The folder's note of how far it must reach was brought up to date only by a start and a clean stop, so all since the last checkpoint could go unnoticed.

Now the number of the last synced frame is written to the file `frames-synced`, about once a second while records are written, and with the high watermark that follows the last (`storage/src/journal/reach.rs`). A start that does not reach that
frame knows of a loss. The file is not synced, and so reaches the disk when the kernel writes it back. Test: `zeros_in_place_of_frames_that_are_a_few_seconds_old_are_a_loss_even_after_a_crash`.
Cost: twelve bytes once or twice a second while records are written, and nothing while none are.

Our first version renamed the note instead. That would have made anything fail that lists a running broker's folder and then opens each file. To close the rest, each write would need a second sync
before its acknowledgement, as for [the last write](bug-last-write-damaged.md).
