# drought-is-called-healthy

**Status:** fixed. **Kind:** E.

**Found by:** the script `any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write`, when other changes dealt it other dice.

A leader whose packets took 1.6 s acknowledged no write for 20 s, and yet the status said Healthy for two seconds of every five.

While writes are overdue the leader takes no new ones, so its followers catch up, and for a moment nothing is late. A leader must not resign at such a moment, since the trouble may have passed.
The status went by the same test. It now says Failing until a write is acknowledged, or none has been overdue for 5 s. So on a quiet partition it may say so for up to 5 s too long.

Another fix was built at the same time (`e82998fe`, reverted): a drought becomes long only while something is late, and then stays so. With it the script
passed with 40 of 40 values of `RESHUFFLE`, against 36 before. It needs one more flag, and would not say Failing after a hang that has just passed.
