# ready-while-leaving-copy-is-empty

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `ready-while-leaving-copy-is-empty`, a broker was ready 0.1 s after it started on a new disk amid a move. The next broker's stop kept writes out.

**The cause.** Only a copy that was to stay counted as behind.

**The fix.** Every copy counts, except one that is arriving.

**The tests.** The case, and `a_broker_is_not_ready_while_a_copy_that_is_to_leave_it_is_behind`.

**The cost.** A roll waits for such a copy to catch up or to leave.
