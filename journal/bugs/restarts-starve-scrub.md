# restarts-starve-scrub

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** A store that was restarted every half hour had not found a damaged segment after ten runs.

**The cause.** The first pass began an hour after each start, and a restart forgot how far it had got.

**The fix** (`storage/src/store/scrub.rs`).

- The first pass begins after five minutes, and the time of earlier runs counts towards those, down to 10 s. Later passes still pause for an hour.
- A run's first pass notes its place in the file `scrub`. The next run begins there and goes all the way round. So the file is only a hint, and is never synced.

**The tests.** `damage::a_broker_that_restarts_every_half_hour_is_scrubbed`, `so_is_one_whose_runs_are_shorter_than_a_pass` and `and_one_whose_runs_are_shorter_than_the_first_pause` were each seen to fail without their part of the fix.

**The cost.** The scrub's reads, of up to 2 MB a second, begin 10 s after most restarts. The first pass writes 32 bytes twice a second.

**Limits.** A broker that never runs for 10 s does not scrub. No place is noted while the disk is full, and a power cut may take the place back by what the kernel had not written.
