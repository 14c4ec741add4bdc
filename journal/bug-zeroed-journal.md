# zeroed-journal

**Status:** open, no time. **Kind:** A.

**What is left:** If a broker crashes, and a discard or a file system's repair then leaves zeros in place of the end of its write-ahead log, a single copy loses what was written since its last checkpoint, with no alarm. Keep more than one copy. `zeros_in_place_of_the_last_frames_are_a_loss_even_after_a_crash` is expected to fail.

An independent check of [missing-journal](bug-missing-journal.md) found this. The write-ahead log is prepared with zeros, so zeros in place of its last frames look like its end. The folder's note of how far it must reach is brought up to date only by a start and a clean stop.
A checkpoint, which follows 15 s after a megabyte has been written, bounds what can be lost in this way.

The fix that is left to try is to renew the note every few seconds of writing, in the background.
