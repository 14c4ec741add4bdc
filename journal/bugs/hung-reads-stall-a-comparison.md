# hung-reads-stall-a-comparison

**Status:** open, no time. **Kind:** C.

**What is left:** If a broker restarts amid a write and its disk's reads then hang, it cannot prove to its leader that it has that write. A partition that needs it as its second copy takes no writes until the disk reads again. Nothing is lost. Move that copy to another broker. `stalls::so_does_one_that_has_restarted_since` is expected to fail.

**Met:** in rare faults.

**Test:** `so_does_one_that_has_restarted_since`.

**Found by:** reading [the comparison of logs](../histories.md#comparing-on-a-disk-whose-reads-hang).

A log keeps the fingerprints of the uncommitted batches that it evicts, but only in memory. We tried a partition of two copies with hung reads on one, at 12 moments amid a write for each row.

| The hung reads are on | What happens then | Runs that stall |
|---|---|--:|
| either | Its connections are reset | 0 of 24 |
| the leader | It restarts, or its follower does | 0 of 24 |
| the follower | It restarts | 6 of 12 |
| the follower | Its leader restarts | 6 of 12 |

The last row was not traced. It stalls just when the old leader's disk was the slow one, so probably that lacks a batch which only the hung disk can send, and no comparison is to blame.

| Option, none of them built | |
|---|---|
| Read those batches at the start | A start reads no segment, and would hang in place of the comparison. |
| Keep the fingerprints in the checkpoint | It would mend the third row, for 24 bytes a batch under way. It would be a last field with `Tail::evicted` and the flushed batches above the high watermark, from which a start fills `evicted` again. That is the design to build, at the next cluster version: the bytes of this one are frozen. |
| Skip the comparison | It is the only guard against a reverted machine. |
