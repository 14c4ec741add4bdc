# repeated-damage-voids-election

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

In seed 45000436 of `0272723`, two replicas had restarted and were well. The third got its metadata 30 s late, and found damage. The partition had no leader for over 15 s.

A broker repeated its report of damage until it heard that it was no longer trusted, and the controller began a new epoch for each one. That voided the reports of the other two, before they had waited their second for the third.

The controller now ignores such a report if the partition has no leader, the copy is not trusted, and it has reported no log in this epoch (`controller/src/in_sync.rs`). There is then nothing of its own to void. That is the same as losing the message,
which can happen anyway. `damage::a_damaged_copy_that_hears_no_metadata_holds_up_no_election` failed without the fix. It costs nothing.

Under a leader, a repeat must still begin an epoch, since the controller cannot tell it from new damage to a copy that is about to be vouched for. So such a broker went on ending that partition's epoch several times a second.
It now repeats a report only after an echo, which shows that its metadata is current and the report was therefore lost (`replication/src/damage.rs`). `damage::a_damaged_copy_that_hears_no_metadata_ends_only_one_epoch` failed
without that. A lost report is repeated one round trip later than before, and not at all by a broker that gets no metadata, which is demoted for that. A report that named its epoch would have done as well, but would have changed the protocol.

With only that, the script still failed with three of twelve other sets of dice, since one report that takes the detour through the voters arrives five times. The controller therefore also ignores a report while the partition is in
the very version that the same copy's last report led to. A copy reports only while its metadata shows it as trusted, so it had not seen that version, and had done nothing in its epoch.

The model of the replicas skips the new epoch for any such copy, reported or not, and its quick checks pass.

## What an independent check found, by reading

It found no history in which the controller's rule lets a stale report win. A report that has arrived is voided as before. One that is still under way may now count, but it is still true: damage changes neither a log's stamp nor its end, and a copy cuts its log only on a leader's word, which it no longer takes once it has reported in a leaderless epoch.

The model's first rule was not the controller's, and was unsafe: it kept a rolled-back copy's report, and then let that copy cut its log and win. The model now begins an epoch whenever it holds a report of that copy, as the controller does.
No quick check has both a restart and damage. The slow `writes_survive_a_rollback_and_damage_in_turn` has, and passes with this rule.
