# repeated-damage-voids-election

**Status:** fixed. **Kind:** C.

Seed 45000436 of `0272723` showed this. Two replicas had restarted, and the third found damage while its metadata was 30 s late. It never saw its report take effect, and so repeated it. Each repeat
began a new epoch, which voided the other two's reports, so the partition had no leader for as long.

The new epoch is there to void what a leader may have heard from that copy. Without a leader there is nothing of the kind, and damage changes neither the stamp nor the end that a log reports.
So the controller now ignores damage in a copy that is already distrusted, while its partition has no leader (`controller/src/in_sync.rs`). If that copy wins, it reports the damage again.

Test: `failover::a_repeated_report_of_damage_does_not_void_an_election` in the controller, which fails without the fix. The model of the replicas has the new rule, and its quick checks pass. It costs nothing. With a leader, each repeat still begins an epoch, under the same leader.
