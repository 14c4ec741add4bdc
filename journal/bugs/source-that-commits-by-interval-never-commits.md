# source-that-commits-by-interval-never-commits

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** With `transaction.boundary=interval`, whose default equals that of `transaction.timeout.ms`, four tasks failed with nothing committed, and again after a restart. It holds on Kafka.

**The cause.** The coordinator aborted at the very moment of the time-out, and such a source commits one poll after it. Kafka looks for overdue transactions only every 10 s.

**The fix.** A transaction is aborted a tenth after its time-out, and at most 10 s after (`State::longest_age`). With the defaults that is 6 s, in every round, where Kafka gives between 0 and 10 by chance.

| Option | Verdict |
|---|---|
| A grace only for a producer that has written lately | Not built. Only leaders see writes, and a source that has had nothing new since its interval began would still fail. |
| 10 s for all, as Kafka's worst | It would double what a dead instance of Kafka Streams costs its readers. |

**The tests.** The case, and `a_producer_that_commits_as_often_as_its_time_out_is_in_time`.

**The cost.** A dead producer holds committed readers up a tenth longer. Three unit tests and a script that pinned the moment of the abort now pin the new one, as closely.
