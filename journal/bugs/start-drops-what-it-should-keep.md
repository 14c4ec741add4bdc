# start-drops-what-it-should-keep

**Status:** fixed. **Kind:** A.

**Found by:** new tests of a start, and a reading; by whom is not recorded.

A start that finds its write-ahead log harmed must keep whatever may be the last copy ([damage-destroys-the-rest](damage-destroys-the-rest.md)). Its tests harmed one small folder in one way. New ones harm folders that
a seeded script has left, in four ways, and then fail each call of the start in turn: once or for good, with EIO or ENOSPC, with and without a power cut. What is kept in the end must be no less than without that failure.
They and a reading found four holes. Each needs a harmed write-ahead log first, and costs acknowledged records only where no other replica has them.

| The hole | The fix | The test, which we saw fail without it |
|---|---|---|
| A block was kept only if its header bore a number that was still to come. One whose header was zeroed or flipped was overwritten later, with all its sound batches. | Where a frame is known to be lost, every block up to one past the last numbered block is kept, unless it is all zeros. | `starts::the_sound_batches_of_a_block_that_has_lost_its_header_are_kept` |
| A segment that gave EIO as it was opened counted as short. What it held beyond the checkpoint was not kept, and the next start cut that off. | After a loss the start refuses, names the file, and says what to do if the error lasts. | `bad_starts::any_call_of_a_start_may_fail_once_or_for_good` |
| A segment was renamed to `.lost` without a sync. After a crash its bytes may be in the page cache only, and a power cut then took them. | It is synced first. | `bad_starts::what_a_start_has_kept_outlasts_a_power_cut` |
| A receipt that could not be read counted as no receipt, so a damaged last frame passed for a torn one, with no alarm. | A last frame that is not whole is a loss if the receipts or the hint cannot be read. | `starts::a_damaged_last_write_whose_commit_record_cannot_be_read_is_a_loss` |

`faults::every_disk_call_can_find_no_room` does the like to a running store. It found only that ENOSPC from a read was taken for damage, which it no longer is.
`failing_work` fails each call of a compaction, a mend and a setting aside, with EIO and ENOSPC, and found nothing.

**The cost.** A `journal-frames.lost` may hold a block or two of older frames, whose records the cluster still has or has deleted since. A torn frame beside an unreadable receipt makes the disk count as another, perhaps needlessly.

**Limit.** If the last frames are all zeros and their receipts cannot be read either, nothing shows the loss.
