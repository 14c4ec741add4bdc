# restore-in-place-makes-a-running-group-miss-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `restore-in-place-makes-a-running-group-miss-records`: M5, M7. A topic is deleted by mistake and restored, while its consumer keeps running. The control stops the consumer meanwhile. On 0.3.0 it says: "the restores end with (0, 0), and the group misses 80 of the 80 records that it had not read"

**Cause.** `Cluster::commit` is refused for a group with members, and `Store::restore` goes on. The second run takes commits only for `plan.mirrored()`, which is now empty.

**Fix.** Let the coordinator take a tagged commit for a mirrored topic though the group has members. Or fail before the promotion.

**Elsewhere.** A whole restore has the same path, if consumers reach the new cluster early.

**Fix:** The coordinator takes a copied commit though the group has members. Commits are restored before records, so a running consumer finds its commit or an empty log. A commit that an older broker refuses fails the restore before the promotion.

The cases above are its tests.
