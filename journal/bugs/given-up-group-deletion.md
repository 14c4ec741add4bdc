# given-up-group-deletion

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md).

**How it showed.** The packets of a DeleteGroups or an OffsetDelete were lost for 2 s. Its client closed the connection and deleted the offsets over another, and the group committed anew. Then TCP delivered the request, and the new offset was gone.

**The cause.** A close cancelled writes, commits and requests that wait for an echo, and these two are none of those.

**The fix.** Both are dropped if their client has hung up, and wait for a sign of it as a change to the cluster does (`node/src/scheduler/presence.rs`).
As there, a request is still obeyed if the network delivers it late and over 200 ms ahead of its close. That is listed as left of the other bug.

**The tests.** The cases `given-up-group-deletion` and `given-up-offset-deletion` failed in 3 runs of 3 without the fix. The unit test is `hang_ups::a_deletion_of_groups_or_offsets_…`, which was not run without it.

**The cost.** Such a deletion takes 200 ms longer on a connection that has been idle, and is lost if its client closes before it has gone in.
