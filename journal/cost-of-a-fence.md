# What a rack's loss and return cost the controller

**The problem.** [At full size](full-size-in-turn.md) the decision to fence a rack took 85 ms to 1.1 s, and a late fence makes a mass of writes time out.

`what_a_racks_loss_and_return_cost_the_controller` times the controller alone, with 300 brokers, 40,000 partitions, and every page still encoded, as a new controller finds them. These are milliseconds of a release build: the least and the median of 15, in turn, on a crowded machine.

| One entry | Before | Now |
|---|--:|--:|
| **The fence** | 10.5; 12.1 | **6.6; 7.2** |
| 34 registrations | 3.1; 3.8 | 3.0; 3.2 |
| 10,000 replicas rejoin | 6.1; 7.2 | 5.9; 7.2 |
| A survey | 8.8; 11.7 | 8.3; 10.1 |
| Sorting 40,000 proposals, with a survey | 21; 28 | 19; 28 |

**So the fence's work was never the trouble.** Those machines took 7 to 90 times as long for it, and we take the rest to be the wait for a core. Less work should shorten that in proportion, which has not been shown at that size.

## What changed

- The fence asked the image's tree about each leader for nothing, hashed each broker's id many times, and cloned replicas one by one. These were not timed apart. Decoding the pages is about 3 ms of what is left.
- A turn took 256 routine letters, and so all of the last row. A letter now counts by its size, which makes about 64 KB, or under 2,000 proposals.
- A survey no longer rides in an entry that has a registration or a new leader. It waits for 2 s at most.

## What was not built

| | Why |
|---|---|
| Deciding the fence while the election runs | The same starved thread would do it, just when it should answer votes. |
| Letting one voter's evidence free the others to vote | The verdict needs three voters of five in any case, and so every survivor. Only the election's own time would be won, which was 0.23 s in one run and none in another. A first spike would cause more elections. |
| A fence in several entries | Each needs a commit, which takes longer than the whole decision. |

A turn still decodes all the letters that have come, and an entry of elections is bounded only by the partitions.
