# start-deletes-an-operators-file

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `start-deletes-an-operators-file` a start deleted `logs/recovered-2027-01-08.log`.

**The cause.** Any name that ended with `-NUMBER.log` passed for a segment that no log names.

**The fix.** A name counts only if the broker would write it just so.

**The tests.** The case, and `a_start_leaves_files_alone_whose_names_only_resemble_a_segments`.
