# greatest-time-scans-the-store

**Status:** open, no time. **Kind:** C.

**What is left:** If the record with the greatest timestamp was deleted, asking for it scans the store and fails.

**Met:** in rare faults.

**Test:** `greatest-time-scans-the-store`.

**Found by:** an independent check of 0.3.0.

- `greatest-time-scans-the-store`: The first record is dated ten minutes ahead, and is deleted. The other 500 MB are only in a store that takes 30 ms. On 0.3.0 it says: "after 90 s of tries, the offset of the greatest time is still error 78"

- **Cause.** `Tier::max_timestamp` never falls. `Question::at_time` in `api/src/data/list_offsets.rs` takes its next floor from local segments only.
  So it reads every block in turn, and each try begins anew.
- **Fix.** Take the floor from the objects' names.

That fix has not been tried. The case has held since [other changes to searches](greatest-time-names-a-record-with-another-time.md), and still fails on 0.3.0. Nobody has traced why, so this stays open.
