# Progress by link

**The problem.** A lone batch cost four messages for each follower, and each was decoded twice. [One round](one-round.md), built in the same way, made it up to five, and
`a_broker_that_stays_slow_in_any_way_is_routed_around` failed on a link of 12 KB/s. [At first](replication.md) we had chosen a message for each partition, as easier to believe.

**Now** both ends of a link number the batches. A frame ends with how many the leader has synced, and the answer has two counts. A follower names a batch that it does not confirm, before
the count that passes it. So each batch is confirmed for its own session or not at all, exactly as before, and the model needed no change.

| Also | |
|---|---|
| A follower's own sync | It only says who is late, so it is looked at by the review, and not for each batch. |
| The leader's own sync | It wakes no partition. A follower's confirmation always comes later, and the partition looks then. |
| Catching up | One confirmation for each piece, in place of each batch. |
| Decoding | The look-ahead for producers keeps what it has decoded. |
| `Commit` in the journal | With one round, only if no batch has carried the high watermark by the next review. |
| The hint file | Once a second while frames have records, and by a frame that has only high watermarks. It was written by nearly every frame. |

With two rounds the leader's count cost a third answer for each write, and that same script failed again. So it is sent only on a link whose follower has given a waiver.

**Not done:** the high watermark by link. Each partition waits for other followers, so it would need a list of exceptions. It rides with the next batch for nothing.

## The gain

In µs of the three brokers' CPU for each message, measured [as there](one-round.md#the-gain). The changes were not timed apart, nor with two rounds.

| | Two rounds | One round | And all of the above |
|---|--:|--:|--:|
| 15,000 a second, to 400 partitions | 84.6 (86.9) | 92.2 (103.0) | 81.6 (87.6) |
| 30,000 one-record writes a second | 56.8 (62.0) | 56.7 (60.7) | 53.9 (57.3) |
