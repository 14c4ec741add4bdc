# deleted-promoted-topic-stops-an-older-mirror

**Status:** open, no time. **Kind:** E.

**Feature:** mirroring. **Title:** A mirror of 0.5.0 takes no cut once a promoted topic is deleted.

**What is left:** If a mirror of 0.5.0 feeds a standby of cluster version 13, the deletion of a promoted topic stops all its cuts, with a warning. Upgrade the mirror before the raise.

**Met:** in one fault.

**Test:** `deleted-promoted-topic-stops-an-older-mirror`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** A mirror of 0.5.0 goes on through its standby's upgrade and raise. One topic is promoted as planned, and deleted. From then on no cut comes for the others, so their transactions and commits wait, and a forced promotion would lose all later ones.
The guide to upgrades does not ask for a new mirror at this version. With a standby of 0.5.0 the cuts go on, and the topic comes back.

**The cause.** The controller refuses to make that copy again (`controller/src/admin/mirrors.rs`). The older mirror knows no `Move`, asks in each plan, and takes no cut while a topic lacks its copy.

**A fix to try.** Refuse an older mirror's term at version 13, in words that name the upgrade, and say so in the guide.
