# status-flaps-in-a-drought

**Status:** fixed. **Kind:** E.

**Found by:** the script `any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write`, when other changes dealt it new dice.

**How it showed.** A leader behind a link with 1.6 s of delay acknowledged no write for 20 s. `shoal status` said Failing, then Healthy for 2 s, and so on.

**The cause.** The status used the test by which a leader resigns, which asks whether anything is late at this moment. Between two rounds of retries nothing need be.

**The fix.** For the status, a drought that has been long stays so until it ends. The script, unchanged, failed with 4 of 40 values of `RESHUFFLE`, and now with none.
The cost: if the trouble passes and nobody writes again, Failing lasts up to 5 s longer.
