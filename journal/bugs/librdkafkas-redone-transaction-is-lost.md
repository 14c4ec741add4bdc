# librdkafkas-redone-transaction-is-lost

**Status:** open, no time. **Kind:** A.

**What is left:** Work that librdkafka or KafkaJS redoes after an abort can be confirmed and never read.

**Met:** in one fault.

**Test:** `librdkafkas-redone-transaction-is-lost`, `work-redone-after-an-abort-is-lost`.

**Found by:** an independent check of 0.3.0.

- `librdkafkas-redone-transaction-is-lost`: X1. The leader's answers do not reach a producer of librdkafka for 5 s. Its flush times out, so it aborts, and writes the same record in the next transaction. If that commit is confirmed, the record must be there. The control aborts too. On 0.3.0 it says: "the invoice's commit is confirmed, but a committed reader gets only ['first']"
- `work-redone-after-an-abort-is-lost`: X1. KafkaJS sends five invoices and a scan in a transaction. The scan is too large, so it aborts, and sends the invoices alone in the next transaction. If that commit is confirmed, the invoices must be there. In the control the scan is small. On 0.3.0 it says: "the producer says ['aborted after MESSAGE_TOO_LARGE', 'committed'], but a committed reader gets 0 of 5 invoices"

**Cause.** `Leader::examine` and `judge` (`replication/src/leader/retries.rs`) call the batch a retry, since its sequence and records are the same.
They do not ask whether the original lies before the producer's last marker. The answer gives the offset of the aborted original.

**Fix.** A transactional batch is never a retry of an original that was aborted. Refuse it with an error on which clients abort and take a new epoch.
To store it is right for these two clients, but a late copy of the aborted batch looks the same.

**Also.** `SequenceCheck::Duplicate` in `storage/src/log/producers.rs` knows nothing of markers.

No fix has been tried.
