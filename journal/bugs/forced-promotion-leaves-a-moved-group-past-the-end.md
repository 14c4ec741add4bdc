# forced-promotion-leaves-a-moved-group-past-the-end

**Status:** open, no time. **Kind:** A.

**What is left:** A forced promotion can leave a running group past the end, where it skips new records.

**Met:** in one fault.

**Test:** `forced-promotion-leaves-a-moved-group-past-the-end`, `forced-promotion-leaves-a-group-past-the-end`.

**Found by:** an independent check of 0.3.0.

- `forced-promotion-leaves-a-moved-group-past-the-end`: M6. The site is lost while a stopped group is ahead of the copy. Its Java consumer runs at the standby before the promotion. In the control it does not. On 0.3.0 it says: "the group is at 1010 in a copy that ends at 42, and gets 1032 of 2000 new records"
- `forced-promotion-leaves-a-group-past-the-end`: A group has moved to the standby and waits for the copy, as the guide allows. The first site is then lost. On 0.3.0 it says: "the group misses 90 of 200 records written after the promotion"

**Cause.** `take_back` in `promote_by_force` uses `commits::lacking`, which leaves a group's own commits alone. `position` in `api/src/groups/offset_commit.rs` has turned the epoch into -1, so the client does not go back either.

**Fix.** Take back every commit that lies past the end.

**Elsewhere.** `take_back` drops the list of groups that had members, without a word.

No fix has been tried.
