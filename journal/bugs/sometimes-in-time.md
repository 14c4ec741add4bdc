# sometimes-in-time

**Status:** partly fixed. **Kind:** E.

**What is left:** A broker whose late jobs have breaks of more than 150 ms between them is judged only against its peers, and may keep writes waiting for up to 3 s at a time. So is one whose data thread is late in that way, whatever the breaks. Drain it. `open_bugs::sometimes_in_time` is expected to fail.

**Met:** in one fault.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed, and the cause.** A stall ended with any job that was on time ([useless-brokers](../useless-brokers.md), [calm](../calm.md)). A leader whose journal worked for a tenth of a second in every two kept its partition for good.

**The fix.** Stalls with breaks of under 150 ms between them count as one, once they have gone on for 9 s (`base/src/stall.rs`).

**Attempts that failed.** We first allowed breaks of 1 s, and then of 400 ms. Each broke a test of the promise that a stall of 2 s moves no leader: those tests repeat the stall after 500 ms and after 300 ms.
For longer breaks the two demands contradict each other, and that promise wins.

**The tests.** `stalls::a_leader_whose_wal_is_in_time_only_now_and_then_is_replaced` and `stall::tests::a_prompt_job_now_and_then_does_not_end_a_stall_that_keeps_coming_back`. We saw both fail without the fix.

**The cost.** This is a new reason to move leaders. It needs a broker that has been late nearly without a break for 9 s.
