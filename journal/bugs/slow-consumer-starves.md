# slow-consumer-starves

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the clients.

**How it showed.** A Java consumer with stock settings worked for 3 s after each poll. It was behind on one partition, and another at the same broker had new records. It got 1,023 of 60,000 old records, and then none for 40 s. There was no fault and no error.

**The cause.** A fetch only began the cold read, and was answered at once because the other partition had records. What the read brought is kept for 2 s. So the next fetch missed again, and began the same read.
An error for another partition ended the wait in the same way.

**The fix.** A response that has room now waits for the cold reads that it began (`api/src/data/fetch/session.rs`). While the first partition with records is loading, those behind it wait too, so that they cannot fill the response.
In a session, a partition that was left without its records goes first next time.

**The tests.** `fetch::a_slow_consumer_gets_old_records_beside_new_ones_and_errors` and `fetch::old_records_get_their_turn_when_new_ones_would_fill_the_response` were seen to fail without the fix.
The cases are `slow-consumer-starves` and `slow-java-consumer-starves`.

**The cost.** A consumer that is behind on one partition gets the news and the errors of its others later, by the time of a cold read. That wait ends after a second, so that a disk that hangs cannot hold them up for good.
A slow consumer can therefore still go without old records for as long as its reads take over a second. The speed of a replay was not measured again.

An independent check did not break the fix, but saw a cost. With reads that took 10 ms each, librdkafka's longest delay for live records rose from 0.06 s to 1.76 s. In single runs on a busy machine, a replay took Java 15.4 s instead of 12.8,
and librdkafka 4.9 s instead of 2.3.
