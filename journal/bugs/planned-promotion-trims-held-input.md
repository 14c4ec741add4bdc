# planned-promotion-trims-held-input

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** A standby held 100 orders beyond `retention.bytes` for a group, and was promoted by force. Before the group had read them, the topics were mirrored to a third cluster and promoted there without force. That ended with 0, and 15 s later the group got none of the orders there. The second cluster still had them.

**The cause.** Only a forced promotion and a restore marked a topic as unread, so that its retention began anew.

**The fix.** A planned promotion marks them too, as a restore does: those that the source may hold for a group, and in which a group is behind.

**The test.** The case.

**The cost.** Up to three more questions in a planned promotion, and a listing of the groups if the source has such topics. Those keep their records for one more period of retention. The source's mark never goes, so that also holds long after its forced promotion.
