# epoch-ends-too-early

**Status:** fixed. **Kind:** B.

**Found by:** the developers, by reading.

A leader that had been replaced, and did not know it, could answer OffsetForLeaderEpoch with an end that lay before records which consumers had read in that epoch. A consumer that starts from a committed offset
checks it in this way. Java's then throws `LogTruncationException` or goes back and reads the records again. We found it by reading, and made no stock client meet it.

It takes two elections. The leader of epoch 0 gets a record to C but not to B, and dies. B is elected, and never reaches C. C is elected in its turn, and commits the record, which is still of epoch 0.
B answered from its own log at once, since only a question about a later epoch than its own waited for a confirmation.

The end of an epoch is final only once a record of a later epoch is committed, or if the epoch is the leader's own. Any other answer now waits until the leader has confirmed that it still leads (`knows_end_of` in `api/src/data/list_offsets.rs`).
`answers::a_deposed_leader_does_not_say_that_an_epoch_ended_before_a_record_that_was_read` failed without that. The consumers of every seed now ask any broker for the end of the epoch of the furthest read, and check it.

**Cost.** Between an election and the next committed write, such a question costs a round trip to the followers, as a latest offset does. It fails with a retriable error where that fails, and a request may then name the partition only once.
