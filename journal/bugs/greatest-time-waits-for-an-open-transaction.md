# greatest-time-waits-for-an-open-transaction

**Status:** open, no time. **Kind:** E.

**What is left:** With `read_committed`, the offset of the greatest timestamp is refused while a transaction is open.

**Met:** in one fault.

**Test:** `greatest-time-waits-for-an-open-transaction`, `greatest-timestamp-waits-for-a-transaction`.

**Found by:** an independent check of 0.3.0.

- `greatest-time-waits-for-an-open-transaction`: A committed reader asks for the offset of the greatest timestamp while a transaction is open. It must get an answer without an error within 5 s: no offset, or a stable one. On 0.3.0 it says: "error 78 and offset -1 came after 10 s"
- `greatest-timestamp-waits-for-a-transaction`: ListOffsets for the greatest timestamp, with read_committed, must answer while a transaction is open. On 0.3.0 it says: "a well leader answered after 10 s, with error 78"

**The cause.** `Question::at_time` (`api/src/data/list_offsets.rs`) waits while `committed < search.log_end`, as for a record that is being replicated. With `read_committed`, `committed` is the last stable offset.

**A fix.** Wait only for the high watermark, and then search below the last stable offset.

No fix has been tried.
