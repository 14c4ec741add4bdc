# clone-with-one-rebooted-voter-deletes-production-objects

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** A clone on the same machines deletes its original's objects if one of them has rebooted.

**What is left:** If clones of the voters' volumes run at the originals' paths, and a minority of those machines has rebooted, the clone may begin no timeline. It then deletes its original's objects. Reboot all machines first, or give the clone a copy of the object store.

**Met:** in rare faults.

**Test:** `clone-with-one-rebooted-voter-deletes-production-objects`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** Clones take the places of three volumes, and one machine is rebooted. Its voter is elected. The clone deletes a tiered topic, and production then reads 0 of its 100 records, in three runs of three.
That breaks T3, Q25 and N4. Without the reboot a timeline begins, and so it did before the fix of [restarted-container-loses-its-vote](restarted-container-loses-its-vote.md). 0.5.0 loses the records too.

**The cause.** `Consensus::may_be_a_clone` asks only about the controller's own folder, on the ground that in a clone every folder is in doubt. But a voter without a sync watermark has no line, and so no such doubt.
`may_have_gone_back` is false too, since the two other clones now count as verified restarts. By reading, a new machine is alike, and so is one snapshot that is older than its sync watermark.

**A fix to try.** Let a controller that began without a line doubt too, unless enough voters are trusted for their own registrations. Or let each voter say whether its folder may be a clone.
