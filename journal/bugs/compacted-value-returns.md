# compacted-value-returns

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A consumer of a compacted topic could read a value from one leader, and miss its tombstone at the next. It then kept a deleted key. Replicas compact at
different times, and each counted a tombstone's life from its own pass. So one replica could serve a value long after another had purged its tombstone.

The rule now is that a tombstone's life begins only when no leader, now or later, can serve a value that it replaced
(`replication/src/leader/tombstones.rs`). So a consumer has all of `delete.retention.ms` to get from a value to its tombstone, however often the leader changes.

- A replica promises, in its journal, to serve no such value before some offset. The life begins once every replica that counts has synced that promise.
- A trusted follower is asked to compact as far as its leader has, and promises when it is done.
- Any other promises at once, and is not vouched for until it has. If it is elected before it has compacted, reads from before that offset get a retriable error until it has.
  A new replica that was copied from a compacted log knows that it is clean, so a move makes no reader wait.

`deletion::a_new_leader_serves_no_value_whose_tombstone_another_has_purged`, `nor_does_one_that_takes_long_to_compact`,
`a_tombstone_outlives_the_last_read_of_its_value_from_any_leader` and `tombstones_do_not_age_while_a_trusted_follower_has_yet_to_compact` show it, and
each failed without its part of the fix. The consumers of every seed now check that no value is served whose tombstone some replica has purged. The planted bug is `promise-to-compact-is-not-kept`.

A fresh seed, 77007623 at `afb5645`, found a hole in this. A follower that was told of a purge raised its promise only in memory, and so wrote nothing when it was then asked for that promise. It was vouched for,
crashed, was elected, and served a value whose tombstone was gone. A purge now writes the promise that it implies. `compaction::a_promise_that_came_with_a_purge_outlasts_a_power_cut` failed without that, and the seed passes.
An independent check, by reading, found no way to break it. A full follower could still report [a promise beyond its log's end](promise-beyond-the-end.md).

Seeds 78019261 and 78031588 at `eaaf552` failed the check, and the check was wrong. In both, a replica held a value, fell behind, and was never sent the tombstone, since later values had replaced it. It then led, and served
the old value and after it the later ones, which lay beyond every purge. No reader can keep a deleted key from that. The check now allows just this case.

**Attempts that fell short.** A new leader first held its readers off for at most 5 s, and only if it had heard of a purge. That left a slow pass, and a purge that came later. A new leader also purges
nothing for 10 minutes, or for a tenth of the life. That is kept, for the sake of old disks. To begin the whole life anew with each leader would keep tombstones for ever where leaders keep changing.

**Limits.** A disk that is rolled back forgets its promise. [An election reminds it](old-disk-forgets-its-promise.md), but an override does not, nor can anybody if every copy has gone back ([rollback-unseen](rollback-unseen.md)).
A topic that is no longer compacted serves whatever its leader holds.

**Cost.**

- Tombstones do not age while an in-sync follower is down or cannot compact, and a follower runs a pass whenever its leader's pass has met a new tombstone.
- A replica of a topic with tombstones needs one more round trip before it is vouched for.
- **A leader that has promised more than it has compacted refuses reads from before that offset until its pass is done, and a pass needs a controller, room on the disk and a log without damage.**
  That takes a replica which missed a pass and is elected soon after its return, a crash between a pass and its checkpoint, or a mend from a copy that is less compacted. Writes and later reads go on.
- The journal has a new kind of entry, and the brokers' protocol has two new messages. Older folders are read as before.
