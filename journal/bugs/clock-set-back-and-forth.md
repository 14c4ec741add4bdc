# clock-set-back-and-forth

**Status:** fixed. **Kind:** A.

**Found by:** seed 210033000 at `b73894b9`.

**How it showed.** A topic kept its records for 800 ms, and one was gone about 600 ms after it was written. Its broker's wall clock had been set back just before, and forward just after.

**The cause.** Between two dates, which are half a second apart, the uptime advances by the lesser of what the two clocks say. While the wall clock was behind, a record was stamped with the uptime of the last date. Once that clock was ahead again, the whole
interval counted, also the part before the record's arrival. So a record could expire early by up to one interval, whatever its retention.

**The fix.** What one reading has left uncounted stays uncounted. The test is `cluster_time::tests::nor_does_a_wall_clock_that_is_set_back_and_forth_between_two_dates`, which failed before. The seed passes too, but it takes another course.
