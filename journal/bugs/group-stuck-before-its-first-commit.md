# group-stuck-before-its-first-commit

**Status:** open, no time. **Kind:** B.

**What is left:** A group that is stuck before its first commit, or is past the end, has a lag of 0, and no alert fires.

**Met:** in one fault.

**Test:** `group-stuck-before-its-first-commit`, `commit-past-the-end-counts-as-read`.

**Found by:** an independent check of 0.3.0.

- `group-stuck-before-its-first-commit`: P124. A member reads partition 0 to its end, and is stuck at the first of 500 records of partition 1. On 0.3.0 it says: "with 500 records undone, `group why` says `billing has read everything.`, `group list` has a lag of 0, and the metrics {'lag_records': '0', 'unmeasured_partitions': '0'}"
- `commit-past-the-end-counts-as-read`: P124. A forced leader begins again at offset 0, below a group's commit. The group has read none of the 50 new records. On 0.3.0 it says: "`group why` says `billing has read everything.`"

- **Trigger:** plain use. A member is stuck before its first commit in a partition. Or a forced leader has left the end below a commit.
- **Seen:** with 500 records undone, `group why` said "billing has read everything". The lag was 0 in `group list` and in the metrics, and no partition counted as unmeasured.
  So `ShoalGroupStuck` cannot fire. In the second case, librdkafka later skipped 100 new records. Java noticed the truncation.
- **Cause:** `groups_at` in `client/src/groups.rs` knows only partitions with a commit, and `Group::measure` raises a negative lag to 0.
- **Fix:** add the members' assigned partitions, with a lag from their start. Name a commit that lies past the end.

No fix has been tried.
