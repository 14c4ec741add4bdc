# sometimes-in-time

**Status:** partly fixed. **Kind:** E.

**Feature:** failover. **Title:** A broker that stalls for 2 s again and again can stay a leader.

**What is left:** A broker that stalls again and again for up to 2 s, with breaks of more than 150 ms, is judged only against its peers, since a stall of 2 s must move no leader. Drain it.

**Met:** in one fault.

**Test:** `sometimes-in-time`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed, and the cause.** A stall ended with any job that was on time ([useless-brokers](../useless-brokers.md), [calm](../calm.md)). A leader whose journal worked for a tenth of a second in every two kept its partition for good.

**The fix.** Stalls with breaks of under 150 ms between them count as one, once they have gone on for 9 s (`base/src/stall.rs`).

**Attempts that failed.** We first allowed breaks of 1 s, and then of 400 ms. Each broke a test of the promise that a stall of 2 s moves no leader: those tests repeat the stall after 500 ms and after 300 ms.
For longer breaks the two demands contradict each other, and that promise wins.

**The tests.** `stalls::a_leader_whose_wal_is_in_time_only_now_and_then_is_replaced` and `stall::tests::a_prompt_job_now_and_then_does_not_end_a_stall_that_keeps_coming_back`. We saw both fail without the fix.

**The cost.** This is a new reason to move leaders. It needs a broker that has been late nearly without a break for 9 s.

## Stalls of over 2 s

The contradiction holds only for stalls that the promise covers. Those between 2 and 3 s fell through: each was too short to count as a hang, and any break of 150 ms forgave it. After a job of 2.25 s or more, a break must now last 3 s to end
the count. `stalls::a_leader_whose_wal_is_late_for_nearly_three_seconds_again_and_again_is_replaced` was expected to fail, and passes, as does the same story for the data thread. A stall of that thread is timed from the next
health check, and so up to half a second short.

**Why the rest is a limit.** Take a broker that stalls for 2 s in every 2.3 s. The promise that no stall of 2 s moves a leader is tested with exactly that, and this bug would have the same broker replaced. No rule can do both.
In the case, a leader's journal stalls for 1.9 s in every 2.2 s. It still led after a minute, and writes stood for 27 of the last 30 s.
