# restart-forgets-damage

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the core.

**How it showed.** Reads found six damaged segments at a leader whose followers were stopped, and `shoal status` showed the damage. After a restart of all three the cluster was Healthy, and none of the six was mended.

**The cause.** Only a checkpoint tells the next run of damage, and a quiet broker takes none. And a checkpoint kept only the first damage of each log.

**The fix.** A checkpoint now follows each find by a second (`storage/src/store/mending.rs`). Beside the first damage of each log it names up to 256 further places, and a start reads at each of them again.
Damage that is found in the moments before a stop, or beyond those places, is still left for the next read or the scrub to find again.

**The tests.** `damage::a_restart_still_knows_all_the_damage_that_reads_have_found` was seen to fail without the fix. The case has this bug's name.

**The cost.** At most one more checkpoint a second while new damage turns up, and those reads at a start. The checkpoint has a new list at its end, which older brokers skip.
