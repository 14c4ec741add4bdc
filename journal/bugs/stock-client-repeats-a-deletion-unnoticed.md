# stock-client-repeats-a-deletion-unnoticed

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A stock admin client that loses an answer repeats its request, and the broker notices only most repeats of DeleteTopics. Delete topics by their ids, and records by their offsets.

**Met:** in rare faults.

**Found by:** reading the fix of [franz-go-deletes-two-topics](franz-go-deletes-two-topics.md). No test shows this yet.

**Cause:** A broker takes an answer for read if its connection closes just after it, as when a proxy fails, and it forgets what it has noted when it restarts. The repeat then takes a topic that was made anew within the client's back-off.
A repeat of DeleteGroups, of DeleteRecords up to the end, or of a change of configs is obeyed too, as in Kafka.
