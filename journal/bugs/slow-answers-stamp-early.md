# slow-answers-stamp-early

**Status:** fixed. **Kind:** B.

**Found by:** seed 1617 of the simulator, after a change elsewhere.

**How it showed.** A leader's wall clock was 44 hours behind, and its control thread had been starved. A record with LogAppendTime and a retention of 1,178 ms was deleted within about 1,100 ms.

**The cause.** A broker whose own clock is wrong stamps by the agreed date. That is the earliest that it may be, and lags by as long as the voters' answers took, up to a second. Prompter answers then made the record that much older.

**The fix.** Such a broker adds the time that the slowest answer took (`base/src/cluster_time.rs`). Things still age by the earliest date.

**The tests.** The seed failed without the fix, and passed with it. `a_broker_whose_clock_is_wrong_stamps_nothing_early_though_the_answers_were_slow`, in `membership`, holds the rule.

**The cost.** The timestamps of such a broker may be up to a second late.
