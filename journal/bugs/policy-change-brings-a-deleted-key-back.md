# policy-change-brings-a-deleted-key-back

**Status:** open, no time. **Kind:** B.

**What is left:** A replica that has missed a compaction serves deleted keys if the policy has become `delete` meanwhile.

**Met:** in rare faults.

**Test:** `policy-change-brings-a-deleted-key-back`.

**Found by:** an independent check of 0.3.0.

- `policy-change-brings-a-deleted-key-back`: A broker is down while a key and its tombstone are compacted away, and the policy becomes `delete`. It returns and leads. A reader that gets the key from it must get the tombstone too, although the leader then changes. On 0.3.0 it says: "the reader got the deleted key's value, and a moment later no tombstone"

- **Cause.** `Log::must_compact_first` and `Log::compaction_need` (`crates/storage/src/log/cleaning.rs`) heed the log's promise only while `retention.compact` is set.
  `Tombstones::review` (`crates/replication/src/leader/tombstones.rs`) still takes that promise as binding, and the copy is vouched for.
- **Fix.** Keep a promise whatever the policy is now. What lies before it was compacted under the old policy, which N59 allows.
- **Elsewhere.** `Follower::is_yet_to_compact` (`crates/replication/src/follower_reads.rs`) has the same test, so by the code a follower serves such values too (P110).
  `Log::still_suits` calls off an owed pass. If the topic is then tiered, such a leader could upload the value.

No fix has been tried.
