# restarts-starve-scrub

**Status:** partly fixed. **Kind:** E.

**What is left:** A restart forgets how far the scrub had got. A broker whose runs are shorter than five minutes never scrubs, and one whose runs are shorter than a pass may never reach the end of a large log. Damage there is found only by a reader. `damage::so_is_one_whose_runs_are_shorter_than_a_pass` is expected to fail.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** A store that was restarted every half hour had not found a damaged segment after ten runs.

**The cause.** The first pass began an hour after each start.

**The fix.** It begins after five minutes (`storage/src/store/scrub.rs`). Later passes still pause for an hour. Keeping the scrub's place in the checkpoint would mend the rest, and was not tried.

**The test.** `damage::a_broker_that_restarts_every_half_hour_is_scrubbed` was seen to fail without the fix.

**The cost.** The scrub's reads, of up to 2 MB a second, begin 55 minutes sooner after a start.
