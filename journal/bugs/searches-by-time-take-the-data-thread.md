# searches-by-time-take-the-data-thread

**Status:** open, no time. **Kind:** E.

**What is left:** One user's searches by time can make others' writes wait a second.

**Met:** under attack.

**Test:** `searches-by-time-take-the-data-thread`.

**Found by:** an independent check of 0.3.0.

- `searches-by-time-take-the-data-thread`: A user stores one gzip batch of 50 kB in each of 40 partitions; its first record has 24 million headers. On one connection it keeps asking for the second record by time, while another user writes. On 0.3.0 it says: "the other user's median write took 1031 ms, and status --load does not name the cause"

- **Cause.** `Lookups::poll` in `api/src/data/list_offsets.rs` opens a whole batch in every turn, outside the scheduler.
- **Fix.** Charge the time to the user, or search on the parse pool.

No fix has been tried.
