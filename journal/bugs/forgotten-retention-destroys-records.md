# forgotten-retention-destroys-records

**Status:** open, no time. **Kind:** A.

**What is left:** After a take-over, a retention that had been lifted deletes records. Check the settings before the other brokers return.

**Met:** in rare faults.

**Test:** `forgotten-retention-destroys-records`.

**Found by:** an independent check of 0.3.0.

- `forgotten-retention-destroys-records`: P7, P41. Retention is lifted while broker 1 is down. That broker takes over, and then the others return with their disks. While the alarm is open, each record must be served or set aside. On 0.3.0 it says: "100 of 100 records were deleted, and nothing was set aside"

- **Trigger:** retention is lifted while a voter is down. That voter takes over. The others then return with their disks.
- **Seen:** the 100 records, which were written with `retention.ms=-1`, were deleted by the old 20 s. Nothing was set aside. The take-over's alarm was still open.
- **Known in part:** the guarantees admit that settings go back. They also say that no override makes Shoal destroy a last copy.
  Neither this alarm nor the runbook tells the operator to look at retention.
- **Cause:** `Member::take_over` in `quorum/src/member/take_over.rs` leaves expiry on, under settings that it knows may be old.
- **Fix:** expire and compact nothing while the alarm of a take-over is open. Say so in the alarm.
- **The same elsewhere (read, not run):** `shoal adopt`, the alarm "the metadata has gone back", `cleanup.policy`, and `offsets.retention.minutes`.

No fix has been tried.
