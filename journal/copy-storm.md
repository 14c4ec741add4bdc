# A storm for mirrors, backups and restores

## The problem

No simulator, audit or planted bug reached the crate `mirror`. Release 0.3.0 had some fifty bugs there, from four gaps:

1. The target did not remember what had been copied.
2. Only writes and commits were fenced by a promotion.
3. Time stood in for facts.
4. Failures became warnings.

## The options

- **The simulator.** The crate is a client on tokio, with real sockets and an object store. It would have to be rewritten as a state machine, or the simulator's own mirror would be tested in its place. That was not tried.
- **Signals at random times.** The independent check of 0.3.0 had such a storm. A pause by the clock almost never falls between the planning of a rare change and its sending, which is where the fences matter.
- **Signals at chosen requests,** which was chosen. `lab/cases/programs/preload/trapped.c` is preloaded into the unchanged command. It kills or pauses it just before its Nth request, or its first of some kind, or lets one kind fail.

## What it does

`lab/cases/mirror/storm.py` runs two clusters with logins and object stores. Each transaction spans a plain, a compacted and two tiered topics, and one that is compacted and later tiered, since no topic may be both at one time.

A seed orders the faults, and each comes once: a crash and a pause of a broker on either side, two mirrors that are killed and two that are paused, and an absence that lasts until compaction has purged tombstones that the copy lacks.
Beside each runs a backup with a trap of its own, sometimes after an object was damaged. Six mirrors are then paused, each before another kind of change, and go on once the promoted cluster is in use.
The promotion is trapped too. Last, every backup that succeeded is restored, through a trap and a broker's crash.

`copy_load.py` judges by what the clients were told. A command may fail, and a trap may miss: neither is a verdict. Only a command that fails again and again without a fault is.
The seed fixes the schedule, and not the interleaving.

## What it catches

| Gap | Planted bug |
|---|---|
| 1 | `target-forgets-copied-rights` |
| 2 | `mirror-deletes-promoted-records` |
| 3 | `commit-is-safe-after-a-second` (gone with [the cuts](mirror-cuts.md)), `purged-marker-leaves-no-outcome` |
| 4 | `flawed-copy-only-warns` |

Two of its first four seeds showed [promote-forgets-a-flaw-once-compaction-ends](bugs/promote-forgets-a-flaw-once-compaction-ends.md), and the fifth [single-copy-stalls-behind-a-deletion](bugs/single-copy-stalls-behind-a-deletion.md). A run takes 85 to 130 s on a busy machine.
One run ended without a verdict, since its own DeleteRecords was told again and again that it had the wrong leader. Each attempt now has a new client.

## What it leaves out

Kafka as the source, a source that loses records, groups that move early, a restore that is paused beyond another's promotion, and compaction during the promotion. Single cases cover most of those.
