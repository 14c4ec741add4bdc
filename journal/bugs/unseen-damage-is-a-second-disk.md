# unseen-damage-is-a-second-disk

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** Unseen damage and a lost disk cost a record.

**What is left:** A record is lost, with an alarm, if a disk dies or is wiped while every other replica has unseen damage in that same record. With two replicas one bad bit is enough, and Healthy does not rule it out. Keep three replicas, and drain a broker before you wipe it.

**Met:** in rare faults.

**Two histories:** In one, B is wiped. In the other a record on A rots after its last read, and B is wiped. Nothing differs before the wipe, and no sound copy is left after it. Parity within each copy would only move the limit to larger damage.

**Test:** `a_wipe_costs_nothing_even_if_a_bit_of_the_other_copy_has_just_flipped`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Damage that nobody had read used up the one forgetful disk that is allowed, because finding it later cost the whole rest of that copy. And a move could remove the only sound copy of a record.

**Damaged copies mend each other** ([mending](../mending.md)), and each loses only the batches that are damaged. Test: `copies_that_are_all_damaged_in_different_records_repair_each_other`.

**No move gives up a copy on the strength of one that nobody has read** (`replication/src/verification.rs`).

- A replica that arrives empty is sent every batch, and each is verified on its way. That was always so.
- If none arrives, the replicas that stay read their logs through. The controller ends the move only on the word of one that is trusted and has no damage at all. Meanwhile those that leave can mend it.
- A replica that arrives with a log from before, as when a move is undone, reads that through before anybody vouches for it.

Tests: the scripts `a_move_to_fewer_copies_keeps_what_the_others_cannot_read` and `a_move_to_fewer_copies_waits_for_the_only_sound_one_to_come_back` fail with the planted bug `move-drops-a-copy-unread`, and
`a_replica_that_returns_to_its_old_log_…` with `old-log-arrives-unread`. The seeds now damage every copy of a partition and then take copies away (`sim/src/chaos/rot.rs`), and seed 33 caught the first.

Seed 8000184 broke the first form of this. The scrub had read a segment just before a bit flipped, and the check was answered from that read. It now forgets all earlier reads first
(`a_log_is_verified_on_its_disk_although_it_has_just_been_read`, which failed before). Three of 3,000 seeds that were aimed at this broke the second form: the move ended after
a mend, but before the checkpoint that makes it last. It now waits for that (`a_move_to_fewer_copies_waits_until_a_repair_would_outlast_a_power_cut`, which fails with the planted bug `move-ends-on-an-unsaved-mend`). Three of another 3,000 broke the third form, which left out
what was in a segment and still in memory too (`a_log_is_verified_on_its_disk_although_memory_still_has_its_end`, which failed before).

**Cost.** A move to fewer copies takes as long as one read of the log, a log at a time on each broker, and not throttled. Where it is meant to bring writes back because the other copy is dead, they wait that
long too. If the copy that stays is damaged and the other is gone for good, the move waits for [an override](lost-record-strands-new-copies.md). An arriving replica reads what it has so far again
after each restart and each change of leader. Brokers have one more request to the controller.

**Why the rest has no fix.** Take two histories that differ only in a bit that flips on one disk after the last read of it, and before the other disk is lost. Nothing that a broker has seen differs, so the status
is the same in both, however much it reads first. In one the wipe is safe, and in the other it destroys the last sound copy. A broker is not asked before a wipe, and cannot refuse it. Reading more often
shortens that time, which the scrub leaves at about a day for 170 GB. A drain shortens it to the length of the move.

| | Until the wipe | The wipe of B | What is left of the record |
|---|---|---|---|
| One history | Both copies are sound. | takes one of two sound copies | A's |
| The other | A's bytes of it change, after A last read them. | takes the only sound copy | nothing, on any disk or in any memory |

Every input of every broker is equal until the wipe, so every rule acts alike in both. After it, the second history has no input left that depends on the record's contents, so no rule can give them back.
`a_wipe_costs_nothing_even_if_a_bit_of_the_other_copy_has_just_flipped` plays both. It replaced `a_wipe_costs_nothing_while_no_damage_is_known`, which demanded the impossible of the second and was
expected to fail. It demands the same of the first, and of the second an alarm and every other record.

That shows that no broker can warn of the loss or prevent the wipe. It does not show that a single copy could not repair itself, which an independent check pointed out. Parity beside each batch would undo a bad bit, or a bad sector.
But whatever a disk keeps of a record, damage to all of it leaves nothing, so parity moves the limit and does not remove it. It was not built. A batch's checksum alone could locate one flipped bit, but would take about one wrecked batch of a megabyte in 500
for such a flip, and then serve records that nobody wrote, against P11.

**Limit.** These reads [pass the kernel's cache](scrub-and-move-read-only-the-cache.md), but the newest records, which only the write-ahead log or a checkpoint holds, are not read. Their segment is written from memory.

An independent check of 0.3.0 held that parity would narrow this. One of 0.4.0 judged it a limit all the same.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Parity in each segment would undo a bad bit or sector.
