# planned-promotion-trims-held-input

**Status:** open, no time. **Kind:** A.

**What is left:** A planned promotion lets retention delete unread records that its source had held since a forced promotion.

**Met:** in several faults.

**Test:** `planned-promotion-trims-held-input`.

**Found by:** an independent check of the fixes.

**How it showed.** A standby held 100 orders beyond `retention.bytes` for a group, and was promoted by force. Before the group had read them, the topics were mirrored to a third cluster and promoted there without force. That ended with 0, and 15 s later the group got none of the orders there. The second cluster still had them.

**The cause.** Only a forced promotion and a restore marked a topic as unread, so that its retention began anew.
