# damaged-leader-yields-in-vain

**Status:** fixed. **Kind:** C.

**Found by:** the simulator's seeds.

Seed 31003883 of `5f19665` showed this. A new topic's first leader had written a record that its followers never got, all three restarted, and that record was then found damaged.
The leader cannot feed its followers past the damage, so it yields. They have never caught up with a leader, so they are blank, and [might not win against a log that yields](yield-to-a-blank-copy.md).
After 5 s the first was elected again, and yielded again, for ever.

- **If two in-sync replicas have kept their disks, of which the metadata has no doubt, and have no stamp, one of them now wins** (`controller/src/recovery.rs`). At most one disk is old, so nothing was ever acknowledged. The old leader sets its records aside.
- **With only one such replica, that may be the old disk,** and the record may have been acknowledged. So the leader stops yielding after three elections in vain, and raises the alarm for a record that no copy can read.
  Writes then wait for [the override](lost-record-strands-new-copies.md) that `shoal status` names. The alarm may be false.

Tests: the script `a_damaged_leader_yields_to_two_followers_that_never_had_anything` fails with the planted bug `new-followers-never-outvote-a-damaged-leader`, which is the old rule.
`a_damaged_leader_that_has_yielded_in_vain_raises_an_alarm_and_can_be_overridden` shows the second part. The seed itself takes another course on today's code.

**Since then.** Three elections of 5 s left the partition without a leader for 15.4 s, but for 25 ms after each. The script held only while its check happened to look in one of those moments. The leader now yields for 4 s.
