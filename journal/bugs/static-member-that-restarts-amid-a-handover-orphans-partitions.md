# static-member-that-restarts-amid-a-handover-orphans-partitions

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A static member that restarts amid a cooperative handover leaves partitions without an owner.

**What is left:** If a static member of a cooperative classic group ends while it gives partitions up, and is back within its session, nobody reads those partitions until the next rebalance. The group is Stable meanwhile. Have any member join or leave, or use `group.protocol=consumer`.

**Met:** in one fault.

**Test:** `static-member-that-restarts-amid-a-handover-orphans-partitions`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A static member of librdkafka has four partitions, and a second joins. The first process ends in its callback for the revocation, and is started again. A minute later the group is Stable, and two partitions have no owner. Nothing is lost. Kafka 4.4 fails in the same way. It breaks P16: a restart may cost only time, and this wait has no end.

**The cause,** by reading. The first round of a cooperative rebalance gives the moving partitions to nobody, and counts on their old owner to join again. `Classic::join` finds that the successor `fits_its_place`, and hands it the reduced assignment with no rebalance. The successor owns nothing that it must revoke, so it never asks for the second round.

**A fix to try.** Rebalance if the former member's subscription owns a partition that its assignment lacks. `embedded.rs` already reads both.
