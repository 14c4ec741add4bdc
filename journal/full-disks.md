# A full disk

**The problem.** Brokers fill together, and the only way out is to keep less. But keeping less takes writes: the voters must
store the decision, and each broker must record a deletion before it removes a file. The first policy counted free bytes and
stopped taking records 8 MB early. That holds only if nothing else writes to the disk. We filled three ext4 disks to the last
byte with another file, and killed and restarted their brokers. They elected a controller, and in 60 s none had registered, since
the metadata log could not grow by a block. No topic could be deleted. And where the brokers did stay up, status said that every
partition took writes, because a full broker that cannot be spared stays in the in-sync set.

## The policy

1. **Lack of room is never fatal, and never a doubt.** A write that finds no room is done again later. A failed sync still ends
   the broker.
2. **Stop early.** The disk counts as full when free space falls below 8 MB plus whatever the reserve lacks. It is measured
   whenever a file grows, and otherwise with one journal write a second. An idle leader writes every 4 s.
3. **A full broker is live, but is given nothing.** It refuses writes, [takes no new records](room.md#reading-from-full-disks) as a follower, and gives up each leadership
   that another can take. It still votes, serves reads and deletes. Compaction waits, and a pass stops before it would fill the disk.
4. **Keep the room to make room.** `metadata/` and `logs/` each hold a file named `reserve`. A write that finds no room shortens it
   by a block, then two, then four, and tries again. What the write did not need is taken back at once, or with the next round of
   background work.
5. **Deleting must free something,** even where the topic shares every file with another.
6. **Say so.** A copy on a full disk does not count towards taking writes, in status, the metrics and the alerts.
7. **Return unasked** once the reserve and the 8 MB fit again.

## How large the reserves are

A voter keeps 3 MB and four times its snapshot. Other brokers keep 32 KB, for their identity file.

The logs' reserve covers all that the store may still write if it takes nothing more in: the journal's backlog, the batches that no
segment holds yet, the growth of a checkpoint, and 2.25 MB that batches may not use. With that last part the journal can go on for
ever, since on a full disk each megabyte of it brings a checkpoint, which frees its file for reuse. The reserve stays at the largest
size that it has needed. A store that has never made a segment or a long journal keeps none, so a thousand idle brokers cost nothing more.

## What else we weighed

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Remove the files first, and record it afterwards | A crash in between leaves a log with missing segments, which is damage. All replicas would have it at once. |
| Preallocate the metadata log and overwrite it | The log is rewritten into a new file, and the store's checkpoints grow too. Each file would need a scheme of its own. |
| One fixed ballast, deleted whole | Whatever filled the disk takes all of it a moment later, and it works once. To cover the largest backlog it would cost every idle broker over 100 MB. |
| Copy the survivors out of shared files | That needs as much room as all the survivors' segments, before the first file can go. |

## Shared files

Large batches of all partitions lie side by side in [shared files](shared-log.md), and such a file goes only with its last user. So
deleting a topic that was written beside another freed nothing, and the copying that normally mends this needs room. Now, when less
than a quarter of the shared files' size is free, a removed segment's batches are punched out of those files as holes. In the newest files that waits for
a checkpoint, because until then recovery may replay the frames that hold them, but [nothing else waits](bugs/deleted-segments-wait-for-a-checkpoint-without-room.md). It is not done on a roomy disk, where it would cost a
system call for each batch, and fragment files that soon go anyway.

## Figures

Three brokers with 40,002 partitions of three copies, on ext4 disks of 512 MB with no byte free, in a debug build on a busy machine.
They were killed and restarted twice, with the disks filled again each time.

| | |
|---|--:|
| From the start until all had registered, every partition had a leader, and status said that all refuse writes | 1.0 s and 0.3 s |
| From there, through `shoal topic delete` of 72 MB, until every broker said Healthy | 1.0 s |

## Wrong guesses

- **That a reserve need not be synced.** It holds nothing, but a power cut took it away in the simulator, and with the disks then
  filled nobody registered.
- **That twice the size at which the metadata log is rewritten would do.** While entries keep coming, the rewrite is put off until
  the file is twice as long, and by then the new file no longer fitted beside it. With entries of 400 KB the voters stuck
  within ten. A voter that lives on its reserve now rewrites early.
- **That cutting the power between jobs would test the holes.** The planted bug `holes-come-before-the-checkpoint` got through, since on a
  full disk a checkpoint follows in the same job. A second test now stops the disk at every call.
- **That deleting a topic always frees its room.** The write-ahead log's two files never shrank, and after a restart they can be all that
  holds a topic's newest records: a start removes the segments that no checkpoint names, and another program may take that room before they
  are written again. A fault test on a busy machine left one broker full for good. After a deletion on a full disk,
  each checkpoint now cuts the file that it frees. Our first repair did so on any full disk, which handed the room to whatever had filled it.

## Limits

- A file system that copies on write or compresses (btrfs, ZFS) may not honour a reserve, and we have tested only ext4. Without one, a
  full voter says that it waits for free space, and somebody must make a few megabytes.
- A reserve gives [only three inodes](bugs/full-cluster-stays-full.md).
- A program that takes every freed byte at once can win the race for some of the reserve, and takes what a deletion frees. Stop it first.
- A burst that outruns the reserve's growth, just as another program takes the last byte, can leave more in memory than the reserve
  holds. The broker then stays full until it is given room or restarted, which drops those unacknowledged writes.
- Holes are whole blocks of 4 KB. Batches of 2 to 8 KB that lie between another topic's free little until that topic's go too. A crash
  between the checkpoint and the holes leaves that room taken until the file goes.
- Retention removes whole segments, so `retention.bytes` frees nothing of a partition that has only one.
