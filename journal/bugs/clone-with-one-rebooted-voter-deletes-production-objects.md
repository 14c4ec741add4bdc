# clone-with-one-rebooted-voter-deletes-production-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Clones take the places of three volumes, and one machine is rebooted. Its voter is elected. The clone deletes a tiered topic, and production then reads 0 of its 100 records, in three runs of three.
That breaks T3, Q25 and N4. Without the reboot a timeline begins, and so it did before the fix of [restarted-container-loses-its-vote](restarted-container-loses-its-vote.md). 0.5.0 loses the records too.

**The cause.** `Consensus::may_be_a_clone` asks only about the controller's own folder, on the ground that in a clone every folder is in doubt. But a voter without a sync watermark has no line, and so no such doubt.
`may_have_gone_back` is false too, since the two other clones now count as verified restarts. By reading, a new machine is alike, and so is one snapshot that is older than its sync watermark.

**The fix.** A controller takes verified restarts for originals only if its own folder is known to be one.

**The tests.** `a_rebooted_voter_that_such_folders_elect_doubts_them_too`, which failed without the fix, and the case of this name.

**The cost.** If all voters restart together and the one that is elected has rebooted, a timeline begins, and the store needs a claim.
