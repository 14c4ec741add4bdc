# Scripted failures

Random seeds check what must never happen. They are poor at reaching one long, exact sequence, and they cannot say that
something happens *at once*. So `crates/sim/tests/scripts` tells the twelve executions of the design, and the cases of
promises 3 and 4, as stories over the real code. Each asserts that its danger arose (the restored log really lacks the
write, the stale leader really believes that it leads), since a story that misses its moment passes whatever the code does.

## What they found

Neither lost a write, which is why the seeds had passed both.

- **A fenced leader with late metadata kept its writers waiting.** A follower that knows a later epoch says so, but it had
  already hung up on the fenced broker, and turned its calls away without a word. The leader was left to give up by its
  timer of 2.8 s. Now the last word on such a link is `Dismissed`, with the metadata index that shows the fence, and the
  leader refuses within the script's 20 ms. One message does for all partitions: naming each would have put thousands on
  dead links whenever a rack fails.
- **The last live replica could not serve a write acknowledged seconds before.** An idle leader sent the high watermark on
  only once nothing about the partition was outstanding, and a dropped follower is outstanding until it is fenced. Now it
  is sent at the next review, within 25 ms, unless a batch will carry it.

## Limits that they show

- A replica left alone serves up to the high watermark that it was told. What its leader acknowledged in its last 25 ms is
  safe, but readable only once a second replica returns: alone, it cannot tell those records from unacknowledged ones.
- Execution 10 needs no founding record with nonces. Only one broker founds, and the others join it whenever they return.
- A leader that gets gossip but no metadata at all is not fenced. If all its followers then restart, it cannot learn their
  new incarnations, and refuses writes until metadata reaches it again. Such a leader is now [demoted](useless-brokers.md).
