# backlog-becomes-a-storm-of-retries

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** Three brokers carried librdkafka at 35% of their uplinks, and one was off for 20 s. A minute later 24 to 77 of 250 records a second were acknowledged. It breaks P91, P115, P62, P27.

**The cause.** `Room::is_free` admits 64 MiB whatever the links deliver. `give_up_if_stuck` fails those writes after 2.8 s, though they are still replicated, and their retries fill the links. `replace_failing_leaders` then moves leaders to brokers that are as full.

**The fix.** Each follower may be owed [what it has just confirmed](../admission-by-delivery.md), and further writes wait in their sockets. A write that has gone in waits for its own time-out while its partition makes progress.
A leader whose own load fills its link is not blamed for its late answers, and none gives way to a successor whose batches queue too.

**The tests.** The cases `backlog-becomes-a-storm-of-retries`, `burst-on-narrow-links-moves-leaders`, `threefold-load-fills-narrow-links` and `threefold-load-moves-no-lone-leader`. In the simulator, `leaders_that_follow_each_other_fill_narrow_links_and_refuse_nothing`, the other scripts of `overload.rs`, and 3 seeds in 200.

**The cost.** A burst on an idle link goes in by steps of a few milliseconds. A write can now wait for its whole time-out. Disks that all become slow took a flood at about half the rate, in one run. [Batches that take a link seconds](large-batches-outlast-narrow-links.md) are still refused at times.
