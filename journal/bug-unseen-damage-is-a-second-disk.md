# unseen-damage-is-a-second-disk

**Status:** partly fixed. **Kind:** A.

**What is left:** A record is lost if its other copies are wiped, or removed by a move to fewer replicas, while the last has unseen damage in it. The scrub needs about a day for 170 GB. An alarm follows. Keep three copies. The script `a_move_to_fewer_copies_keeps_what_the_others_cannot_read` shows it, and is expected to fail.

Damage that nobody had read used up the one forgetful disk that is allowed, because finding it later cost the whole rest of that copy.

Now a copy loses only the batches that are damaged, and any number of damaged copies mend each other ([mending](mending.md)). Test: the script
`copies_that_are_all_damaged_in_different_records_mend_each_other`. The seeds still flip bits on one disk at a time.

If the other disks are gone, no fix is possible. A move could wait until the copies that stay have been read through, which we had no time to build. It would matter
most for a move to a single copy, which loses the same record if the bit flips a moment after the move.
