# When a copy repeats a deletion

An application may delete its input once it has written the output, as Streams does. A copy that has the deletion and lacks the output has lost
that work. Running mirrors, `--once` and backups each had their own answer, and an independent check found three ways around them.

**The rule:** a deletion is repeated only once the copy has everything that the source held when the deletion was seen. A flow deletes nothing by
itself (`mirror/src/flow/deletions.rs`). Its owner reads the deletions, then a horizon or a cut, and hands them back with that.

## What was tried, or weighed

| Option | Why not |
|---|---|
| Keep only what a group's safe commit needs, for an hour at most | This was the first fix. It knows nothing of readers without a group, and the hour is [a loss](bugs/standby-deletes-input-after-an-hour.md). |
| Delete at once if the source's start has passed the copy's end | Also the first fix. One more deleted record was enough to lose all 100 that had been copied. |
| Wait before such a hole | Not built. Commit markers wait until every partition has been read, so the output would wait for the hole, and the hole for the output. Two holes would wait for each other. |
| **Go on behind the hole, and delete later** | Chosen. The target notes the hole first, so a forced promotion names it. Transactions that are open before it get aborts in its offsets. |

## The cost

- While any partition is not copied, nothing expires at a standby. After an outage it needs room for what it had and for the backlog.
- For that time a reader at the standby passes over a hole without an error. Before cluster version 11 a forced promotion does not name it.
- A backup or a single copy that deletions overtake for 45 s on end fails.
