# first-write-is-judged-by-an-unchecked-clock

**Status:** fixed. **Kind:** B.

**Found by:** seed 1004 of `36e1923b`. It was not shown on real processes.

**How it showed.** A broker whose clock was five days behind restarted, and 0.1 ms later refused a right timestamp with INVALID_TIMESTAMP, which clients do not retry.

**Cause.** A broker waits for the others' clocks before it objects, but only once its control plane has told the data plane so. Before that first message its own clock passed for checked.

**The fix.** Having no date counts as waiting for one.

**The test.** `a_broker_that_has_no_date_yet_refuses_no_timestamp_for_good`.
