# restore-in-place-keeps-a-commit-past-the-end

**Status:** open, no time. **Kind:** A.

**What is left:** A consumer that runs while its topic is deleted and restored can commit its old place, past the restored end, and then miss new records.

**Met:** in one fault.

**Test:** `restore-in-place-keeps-a-commit-past-the-end`.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** A consumer of librdkafka had read to 150, and the backup ended at 100. Its commit became 150, and it missed 50 new records.

**The cause.** A commit names its topic, and this one may come at any time after the restore. The coordinator does not know where logs end.

**What was weighed.** Nothing was built. The commit's leader epoch is the deleted topic's, but that is often 0, which copied commits have too.
Some consumers send the epoch that they were given with every later commit, so a rule by epochs would refuse or lower all of theirs.
A restore could refuse while the group runs, which the guide allows. A fix needs the coordinator to ask the partition's leader for its end.
