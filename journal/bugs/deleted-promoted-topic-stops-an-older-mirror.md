# deleted-promoted-topic-stops-an-older-mirror

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** A mirror of 0.5.0 goes on through its standby's upgrade and raise. One topic is promoted as planned, and deleted. From then on no cut comes for the others, so their transactions and commits wait, and a forced promotion would lose all later ones.
The guide to upgrades does not ask for a new mirror at this version. With a standby of 0.5.0 the cuts go on, and the topic comes back.

**The cause.** The controller refuses to make that copy again (`controller/src/admin/mirrors.rs`). The older mirror knows no `Move`, asks in each plan, and takes no cut while a topic lacks its copy.

**The fix.** The controller no longer refuses. It makes the topic empty and already promoted, and says so in an event. No mirror can write to that, so no deleted record returns, and no cut waits for it. A mirror of this release does not ask.

**What was turned down.** To refuse an older mirror's term would stop every such mirror at the raise. To let it copy the topic would bring deleted records back. To list a topic that does not exist needs its name on record, and would mislead every other command of 0.5.0.

**The tests.** `a_promoted_topic_that_is_deleted_is_copied_again_only_once_its_move_is_called_off`, and the case. That test demanded the refusal, and now demands a topic that no term holds.

**The cost.** The name is back, without records, for as long as a mirror of 0.5.0 runs.
