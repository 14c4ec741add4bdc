# one-refused-record-fails-all-later-transactions

**Status:** open, no time. **Kind:** E.

**Feature:** transactions. **Title:** One refused record fails all later transactions of KafkaJS.

**What is left:** If a transactional send of KafkaJS fails for good in one partition, as with a record that is too large, every later transaction that writes to that send's other partitions fails. Make a new producer.

**Met:** in one fault.

**Test:** `one-refused-record-fails-all-later-transactions`.

**Found by:** an independent check of the gateway.

**How it showed.** With no fault of a broker, a send has a record of 2 MB for one leader and a small one for another. It gets MESSAGE_TOO_LARGE, and is aborted. The next five transactions all get UNKNOWN_PRODUCER_ID. On 0.5.0 they commit, and so they do without the large record.

**The cause.** By reading: KafkaJS takes back the sequence of the stored batch too. `Writers::shown` allows that if the failure was noted before the abort's marker. But `Caller::take_finished` keeps the failure until the tunnel's next write, so `note_failure` records an end of the log that is past the marker. Each refusal that follows is told as late.

**A fix to try:** Tell the leader at once, before the client is answered.
