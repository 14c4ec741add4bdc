# history-lost-before-version-12

**Status:** open, no time. **Kind:** B.

**Feature:** tiering. **Title:** A history that was lost before version 12 calls sound objects missing.

**What is left:** If a tiered partition lost every disk before cluster version 12, and the store then loses all objects of its last leader from that time, the older objects are called missing until one is put back. Among objects of 0.3.0, a given-up upload with a lost object's very end, total size and greatest timestamp is served for it.

**Met:** in rare faults.

**Two histories:** The store has an object for offsets 0 to 9, and none for 10 to 19. In one history that object was recorded, and the store has lost the next. In the other an override gave it up, and the store has lost those that replaced it. Older metadata names only the last leader, so all that is left is the same.

**Test:** `before_version_12_too_a_log_without_its_history_finds_the_objects_before_a_lost_last_one`.

**Found by:** the work on [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md), which has the details.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Record the old objects' names and checksums once, at the claim.
