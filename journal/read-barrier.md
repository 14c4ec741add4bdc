# One read barrier for each broker

## The problem

No broker may serve a record that a client has been told is gone, and [no clock can tell it](bugs/lease-outlasts-a-suspension.md). The fixes had left a lease, confirmations, a doubt in each cursor, another in each look-up, and two kinds of echo,
with two counters and their own retries. Each partition cost two messages to each follower for each fetch. The controller was asked only after 100 ms, by a timer, and answered with its next ordinary heartbeat.
So beside a follower 40 ms away a consumer read 13 MB a second. The check compared only epochs, which is unsafe for a follower.

## The options

| Option | Outcome |
|---|---|
| Serve committed records unconfirmed, as Kafka does, or under a timed lease | The only way to save the round trip. It gives up the promise. |
| Deletion waits for every broker that might serve | One machine without power would block DeleteRecords. |
| Always ask the controller | Two round trips, and a load on it while all is well. |
| A peer answers with the index of its last change | Safe. But a leader whose metadata is late could serve nothing, once any partition of that peer had changed. |
| The question lists its partitions | A follower does not know which of a session's partitions will have news. |
| **A peer lists what has changed since the asker's index** | Chosen. The list is nearly always empty. A peer keeps 4,096 changes, and beyond those gives an index. |
| Ask a majority of voters for their last index, and not the controller | Not built. It would take one round trip where the echo takes two, and would do without a controller that is far. It needs the rules for forgetful voters and anchors a second time. |

The controller is asked too once a peer has no link or takes over 10 ms. Its early heartbeats are 1 ms apart, where they were 5, and each question puts the next off by 0.1 ms.

## The model

`crates/model/src/read_barrier.rs` has three replicas, one record that is deleted or written, and one read at any of them, among elections, drops, proposals and a floor. No deleted record is served, whoever can be elected holds what is served,
and no acknowledged record is denied. That held in 95 million states with four decisions and a deletion, and in 60 million with three and a write. Each rule breaks it in at most ten steps when it is left out.
One was not in the first design: a follower must remember a later epoch that it hears of, since it may yet come to lead in an earlier one.

## Wrong guesses

- **An echo is not as good as the replicas.** A machine that is put back with its memory has lost records, and only its followers know. Once the echo came within a millisecond, four of 200 seeds refused a producer for a gap that was the leader's own.
  The old code had been safe by being slow. An answer that denies records now also needs one live replica's word.
- That was not enough either. An independent check had such a leader give an old latest offset, since a follower answers before their logs are compared. It now counts only afterwards. The model had no such machine, and has one now.
- A reader that had failed at the barrier was not woken, so a fetch past the end waited out its long poll. A script caught that.

## What it gains

Beside a follower 40 ms away, from 13 MB a second to 0.5 to 0.9 of the rate without it, when the leader is the controller. With the controller 2 ms away it was 0.56, on a busy machine. If the far broker is the controller, it can gain nothing. [The read path](read-path.md) has the figures. With all replicas 2 ms apart it gains only the load, which now overlaps the round trip.
One MiB for each 2 ms is 524 MB a second at best, and a stock client's own time comes on top. So one partition cannot reach 0.7 of Kafka's rate under this promise.
