# The metadata says which objects are the log's

## The problem

A leader inferred that from names. A log that had lost every disk traced its history back through the objects, and [one lost object hid all before it](bugs/forgotten-history-serves-leftovers.md).
A leader remembered which offsets it had sent, to tell the objects of a cluster that was reverted with its memory. [Its successor could not](bugs/reverted-cluster-misses-its-objects.md), and deleted them with no alarm.

## Epochs

From cluster version 12 each proposal carries the leader epochs of the tier's offsets, with their writers. The controller records them when they have changed, and a log that has lost everything is given all.
They take up to 20 bytes for each change of leader whose records are kept, so 16 MB for 40,000 partitions with 20 each. The metadata's size limit now counts them, and all else that a snapshot has beside the image.

The proposal was to delete the tracing, and to trace any partition that needs it once, before the raise. That does not work. A traced history knows where reigns end, but not where they begin, and it lacks those in which no object ends.
A log that was given it would tell consumers wrong ends of epochs. Without tracing, a partition that lost its disks under 0.4.0 could not read its older objects. So tracing stays as the reader of that older data, and new objects no longer name their past.

## Announcements

An upload looks for rivals, then has its end recorded, and then puts. When the start passes offsets that were never announced, the controller records the range, and an object that ends there is set aside before it is deleted.
The order matters: `upload-is-announced-before-it-looks` is a planted bug.

| Option | Verdict |
|---|---|
| Announce each upload's end | Every object would wait for a commit, which comes once a second in a cluster of 40,000 partitions. With 128 MiB under way, a broker could upload only about 100 MB a second. This is arithmetic, and was not built. |
| Announce far ahead | An object of a forgotten past could end within that, with other records. |
| **Announce up to the last stable offset, if the look has found no object beyond what is announced** | Chosen. Those records are committed, so every past has the same. One announcement serves a whole backlog. |

A parked upload keeps its memory, but not its place among the 16 jobs. A look that succeeds does not end the lane's back-off: a store that refuses only puts would otherwise never have been reported.

## What is left

- Objects from before version 12 were never announced, so only their reigns can show that they are of a forgotten past.
- A partition keeps its last 16 such ranges. A sweep raises the alarm within seconds of each, but the copy waits for a claim.
- After metadata is rolled back, an object that it has forgotten is set aside if the start passes it first, even though the log had the same records. Nothing is left to compare it with.
