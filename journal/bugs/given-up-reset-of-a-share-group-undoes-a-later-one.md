# given-up-reset-of-a-share-group-undoes-a-later-one

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A seek to the end was interrupted, and one to the start confirmed. TCP then delivered the first, and the group skipped 100 records. It breaks P97, S1, S2.

**The cause.** `Group::doubt` has no arm for a share group's reset, and its deletion looks only at offsets.

**The fix.** A share group has a fence, which each reset, deletion and saved progress moves. A reset or deletion behind it waits until its client is shown to be there, as a commit does.

No kind of request can be added without its rule now. A `Handler` needs a row in `api/src/late_rules.rs`, and the ways to the controller and to the groups assert it. `Group::doubt` and `Subjects::of` name every kind.
That showed two more requests without a fence: the release of a group from a mirror, and the closing of a source's topics. Both have one now, but no test of their own.

**The tests.** On real processes, `given-up-reset-of-a-share-group-undoes-a-later-one`, `given-up-deletion-of-a-share-group-undoes-its-work`. The scripts `a_late_reset_or_deletion_undoes_neither_a_reset_nor_work` and `a_late_reset_does_not_bring_back_a_deleted_group` failed without the fix.

**The cost.** A reset over a connection that has been quiet since the group last changed waits 500 ms.
