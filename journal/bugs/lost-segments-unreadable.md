# lost-segments-unreadable

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

The documents admitted that a store which has lost both copies of its checkpoint renames its segments to `.lost`, and that no tool reads them. Reading the code showed two more losses.
The damaged copies, which hold each log's last batches, were later overwritten. And a second such accident could rename new segments over the first `.lost` files.

The copies and the journal's frames are now kept too, and no kept file takes the name of another. `shoal losses read` prints every batch of a `.lost` file whose checksum is right (`storage/src/lost.rs`).
The disk counts as another, as before, so other copies rebuild it or an alarm is raised.

The store does not rebuild its logs from these files. Without a checkpoint nothing says which batches were truncated, so the output may hold records that were never committed, or some twice.

`the_records_of_a_store_that_has_lost_both_checkpoints_can_be_read_even_if_it_loses_them_again` (`storage/tests/store/starts.rs`) finds all 60 records, and fails if names are reused.
