# crawling-leader-answers-too-late

**Status:** fixed. **Kind:** E.

**Found by:** `a_broker_whose_wal_crawls_is_demoted`, which failed in one run of eight. It was never released.

**How it showed.** Each write of a leader's WAL took 2.5 s. A write with a time-out of 30 s had no answer after 5 s, which breaks P31.

**The cause.** Since [the storm of retries](backlog-becomes-a-storm-of-retries.md) was fixed, a write waits while its partition makes progress. A crawling leader's first round ends before the write is overdue, and that counted as progress for all of its second.

**The fix.** A commit counts as progress only while the leader's own disk has owed nothing for 1.9 s.

**The test.** `a_leader_whose_own_disk_crawls_answers_a_patient_writer_within_5_s` fails without it.

**The cost.** Such a leader refuses writes that it would have acknowledged after about 5 s, as 0.5.0 does.
