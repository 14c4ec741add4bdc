# Recovery gives a state that the store once had

Replication trusts a recovered log to be an earlier state of itself, never a mixture. A stamp from after a truncation beside
records from before it would win an election with the wrong data.

The obvious design truncates segment files in place. A power cut can then leave a checkpoint that names bytes which have been
overwritten, and only a whole journal repairs that. Instead, **nothing that a checkpoint names is ever overwritten**. A truncation
hides the end of a segment and starts another, as does a restart. A file is removed only once the journal, or for compaction a
checkpoint, durably says that it is useless. So the checkpoint plus *any* prefix of the journal is consistent, and damage in the
middle of the journal is only a rollback, which replication tolerates anyway.

- **The checkpoint is kept twice,** overwritten in turn. That replaces the usual rename and also survives a flipped bit.
- **Kafka's checksum does not cover a batch's offset or epoch,** and in a compacted log a wrong offset looks like a gap. Each
  stored batch has four more bytes that cover them, its file and its position.
- **Syncing at start is not enough.** After a failed sync, Linux keeps the pages readable but clean, so recovery writes the
  last frame and the checkpoint again.
- **A producer keeps all its uncommitted batches and five more.** With only five, a truncation could leave none.

## How it is tested

A seeded script drives the store and a naive twin, running jobs late and out of step. Power fails at every disk call of a run,
of a recovery and of a compaction; every call fails once; and a random file is flipped, cut or removed. These found no bug in the
first version, which proves little, so 13 were planted, one at a time:

| Planted bug | Tests that failed |
|---|---|
| The journal is not synced | 9 |
| Segments are not synced before a checkpoint | 9 |
| Names are synced after the checkpoint | 5 |
| Files are removed before the journal is synced | 3 |
| Compaction's inputs are removed before a checkpoint | 2 |
| Recovery does not rewrite the last frame | 1 |
| Recovery does not rewrite the checkpoint | 1 |
| Frames beyond damage are not erased | 2 |
| A frame's number is not checked | 14 |
| A batch's seal is not checked | 2 |
| Loaded batches outlive a truncation | 5 |
| A batch is evicted before its segment holds it | 1 |
| Recovery takes the other journal file to be free | **0** |

The last needs two checkpoints in a row to be cut short, which the script never managed. It now has a test of its own.

## Limits

- After a crash, damage to the very last frame looks like a torn write, unless it holds records of a single copy and so [has a receipt](bugs/last-write-damaged.md). Its bytes are kept.
- Damage inside a segment or a shared file is found only by reading it. A scrub does so, five minutes after a start and an hour after its
  last pass, at up to 2 MB/s: 200 GB take more than a day.
- If both copies of the checkpoint are bad, the store starts empty and renames its segments to `*.lost`.
- A read error stops the start if it is in a block that may hold a frame, or in the last whole copy of the checkpoint.
