# The second renaming

**The problem.** An independent check of 0.4.0 listed words that a reader of Kafka or Raft has to translate, and words with several meanings:
*heir* had three, `Doubt` four and `Fence` three. [The first renaming](house.md) had retired two of them, and they had come back.

## What was done

One script renamed identifiers and comments in 226 files, by crate, and left string literals alone. Older entries of this journal keep the old words.

| Was | Is |
|---|---|
| heir, of a process; of an address; in a take-over | verified restart; address holder; successor |
| memo | sync watermark |
| reign | epoch entry |
| witness and jury, in `membership` | monitor (`FailureMonitor`), and monitor quorum |
| `Witness`, in `quorum` | `CommitAttestation` |
| card; sponsor | ownership record; attesting broker |
| `Doubt`, in `membership`; `coordinator`; `partitions` | `Suspicion`; `PresenceCheck`; `AmbiguousRetry` |
| `Shown`; `WindsBack` | `SequenceHint`; `SequenceReset` |
| `Fence`, in `api`; in `groups` and `metadata` | `ClientPresence`; `LastChange` |
| `Arrivals`, of groups; `PastEnds`; `Unlogged` | `MirroredOffsetWait`; `StaleCommitCheck`; `AuditWait` |
| `Standby`, the thread | `SyncWatchdog` |
| `PATIENCE` and `GIVE_UP`, in 26 files | The operation's name with `_TIMEOUT` |

Each planted bug in a changed file was applied to the old tree, renamed and formatted like the source, and taken again as a difference. That made 180.

## What went wrong

- **A name does not say which meaning it has.** The compiler caught one field of a restart that lay in a file about addresses. It could not catch two enum variants that were
  renamed consistently to the wrong thing: a follower's `Shown` fingerprints, and an inquest's verdict of `Doubt`. The list of stored layouts showed the first, and a search for renamed variants the second.
- **Golden bytes follow from fields' names.** Renaming a stored field would have changed its sample, and so hidden any real change in the same commit.
  Four fields therefore keep their old names for serde, and no golden byte changed.
- `diff` wrote six hunks that only add lines. Those fit anywhere, so each now replaces the line before it.

## What was not renamed

| Word | The check's choice | Why it stays |
|---|---|---|
| anchors | required voters | They are either `Required` or `Sufficient`, so the new name would be wrong half of the time. |
| lineage | timeline | `tier` already has timelines, which are folders of objects. A backup's manifest also stores the word. |
| knock, nudge, to bear witness | TCP probe, forced metadata refresh, commit attestation | They are mostly verbs, in about 400 lines, which a script turns into bad English. They need rewriting by hand. |
| run, copy, whole | incarnation, replica, atomic | They are also plain words in thousands of lines, and messages that users' scripts may match have them. The manual has the new words. |
| The other `PATIENCE`s | `_TIMEOUT` | Most are thresholds or factors, and end no operation. |
