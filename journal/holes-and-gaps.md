# What a mirror writes where its source lacks records

A *hole* is where the source deleted records before they were copied. A *gap* is where its compaction removed them. Both may have held something on which earlier records depend.

## One marker for a hole

**The problem.** Any transaction that is open in the copy may have ended in the hole. Each needed an abort of its own, and a small hole has too few offsets. The copy then deleted all before the hole
at once, and so [lost input whose output it lacked](bugs/small-hole-deletes-input-early.md).

**The choice.** The hole's first offset gets one marker that aborts every open transaction. That hides nothing which the source still has, since it has deleted all their records so far. It replaced
the questions to the source about which transactions needed room, and the early deletion.

| Form of the marker | Why, or why not |
|---|---|
| A new type of control record | A client may fail on a type that it does not know, and compaction may empty the record that has the type. |
| An abort of producer -1 | Clients may treat a batch without a producer in their own ways, and Shoal has never sent one. |
| **An abort of producer 2⁶³ - 1** | To a client it is an abort that ends nothing, which Shoal already sends. The header alone tells it, so it survives compaction. |

A log notes one aborted transaction for each producer that was open, all with the same marker. So fetches, compaction, an object's index and truncation need no change. The marker is nobody's last, so no
producer is fenced by it. An older broker would leave the transactions open, so it needs cluster version 12, and a backup that would restore one has format 3.

## Tombstones for a gap

**The problem.** A mirror that was away for longer than `delete.retention.ms` kept deleted keys, and [the topic had to be copied again](bugs/overtaken-mirror-must-be-made-again.md).

**The choice.** Before a piece with a gap is written, the mirror reads its copy and the source. Each key that has a value in the copy and no record at the source gets a tombstone at the next free offset.
Every missed tombstone has left its own offset free, so there is room.

An independent check of 0.4.0 proposed this, with a model that compared in one step. Three things had to change.

- **No batch is split.** A flow knows where it stands by the first and last offsets of the copy's last batch, and a write may end between the parts of a split one. So a tombstone goes into the thinned batch itself.
- **A needless tombstone is not harmless.** Its key's successor lies behind it, but a forced promotion may come first. A value can give way to a successor beyond the end that is being read to, so the comparison reads on
  until one stretch has no gap.
- **One comparison serves many gaps.** One for each piece would read a topic of 10 GB about 600 times. A tombstone outlives its value by `delete.retention.ms`, so a comparison counts for that long, and a first copy within that time
  needs none. The tombstones that the source still had are remembered, and written at their own offsets if they have gone by then. With a very short life, a comparison of over 64 MB is followed by as much time for copying.

A backup gets no tombstones, since it can drop the values instead.

**What the seeds found.** `a_copy_ends_with_the_keys_of_its_source_and_never_deletes_one_that_was_not` runs 3,000 histories, in which compaction removes tombstones at once.

- A value in a transaction that is open in the copy was taken for live, although the very next piece aborts it. Its needless tombstone took another's room. The piece's markers now count.
- A transaction that has vanished from the source is aborted in the copy. If it had a tombstone too, that key returns, and its offset is not free. Any other free offset serves. At first the later comparison was left to
  note a flaw if none followed, but a cut could pass the gap before that. Now the flow stops before the last gap, until compaction has freed another offset. To commit such a transaction instead could serve aborted records.

**What real processes found.** The later comparison could run just before the flow passed a gap. It then noted a flaw that the next write mended, and a forced promotion refused for two seconds. It now notes one only if
the same difference is still there once the copy has caught up.

**The cost.** A mirror that starts again and meets a gap reads that partition on both sides once more, and holds its keys in memory meanwhile. The other partitions of its lane wait. None of this was timed.
