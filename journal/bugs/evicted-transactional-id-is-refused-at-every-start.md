# evicted-transactional-id-is-refused-at-every-start

**Status:** open, no time. **Kind:** E.

**What is left:** After a flood of producers has evicted it, a transactional id can be refused at every start for two days.

**Met:** in overload.

**Test:** `evicted-transactional-id-is-refused-at-every-start`.

**Found by:** an independent check of 0.3.0.

- `evicted-transactional-id-is-refused-at-every-start`: A job starts, writes one record in a transaction, and ends. Another application, in its 300th transaction, writes one there too. Then a flood of short-lived producers evicts both. The job may be refused once, but a later run must get through. On 0.3.0 it says: "8 runs of the job in a row fail with java.util.concurrent.ExecutionException: org.apache.kafka.common.errors.UnknownServerException: This batch may or may not have bee"

**Cause.** `Evicted::may_hold_sequence` (`storage/src/log/evicted.rs`) compares with the highest epoch of all evicted producers, and the implicit flow takes epochs up to 32,766.
A transactional id keeps its producer id through a restart. The way out, `GivenUp` (`api/src/data/given_up.rs`), ends with the connection.

**Fix.** A first batch that gets a permit, while its producer has nothing open in the log, cannot be a retry in the implicit flow. Take it. In the explicit flow the permit could say that the epoch is new.

No fix has been tried.
