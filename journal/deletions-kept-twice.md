# A deletion is kept twice, and history is not cut short

Four things say that records are gone. In 0.4.0 each lived in one place, or reached an election only in part. So one rollback or one forced election
[brought records back](bugs/deletion-that-no-replica-reports-is-forgotten.md), [also from the object store](bugs/old-metadata-serves-deleted-records-from-the-store.md).
The design is that of an independent check of 0.4.0. All of it but the reigns needs cluster version 12.

| | In the metadata | In each log | Reported to an election |
|---|---|---|---|
| A log start offset | As a floor, on request or if an in-sync follower lacks it | Yes | Yes |
| A tier's start | Yes | Since 0.4.0 | **New** |
| A promise to compact | After an election that found one forgotten. **New:** before tombstones age past a replica that is out of sync | Yes | Yes |
| A skip | Yes | **New** | **New** |

The entry that names a leader raises the metadata to what was reported, so the leader never has an image without it.

## Where the design had to be more careful

- **The greatest reported start of a tier is not always right.** A floor names an epoch, and a tier's start does not. Let X have deleted up to 100, and let all others go back to 50 and write to 120 while X is away.
  If X reported 100 to a later election, 50 new records would go. So X is believed only if the winner has no record of a later epoch than X has agreed with. A winner that has one saw the deletion itself, unless its disk is old too, and then X tells of it as a follower.
- **A skip needs no election.** It names its records' epochs, so any log is believed at any time. A log that comes late sends its skips in the same request, without a report. Its readers are also served by the log's own skips meanwhile.
- **A full list takes no skip back.** The metadata keeps 1,000. A log that remembered one that had been pushed out would push out another, for ever.
- **The promise goes on record only for an absent replica.** To record each would cost a cluster that is well one entry for each pass of each compacted partition. It shares the field of the forgotten promise, which every new leader already obeys.
  So an in-sync disk that goes back to before its promise, and is then forced to lead alone, is still not bound. It keeps the tombstones too, so its readers get both.

## History

A log kept 1,000 reigns whose records were deleted, and the metadata eight unvouched elections. Beyond the first a returning log [raised a false alarm](bugs/very-old-log-raises-a-false-alarm.md). Beyond the second a floor no longer reached it.
Both are now trimmed only while `Image::may_forget_history`: every registered broker is live and heard, every replica is trusted, and no removed replica's log is left.

- Every broker counts, and not only the partition's, since lost decisions may have given it a replica. A broker that is gone counts too, since it may return. Draining it ends the wait.
- Elections are summed up at the next change of the ISR, since at the election itself nothing has been compared. A take-over is applied by each broker, so below version 12 it must trim exactly as 0.4.0 does.
- Neither list has a bound meanwhile. A reign is 20 bytes, and needs a change of leader and a write. An election is about 10, and needs a blackout or an operator.

## The tests

Each of the six scripts failed on the code before. Two did not at first. In one the forced leader had ten seconds in which it compacted by itself, and in the other the copy with the hole took the leadership back.
The planted bugs are `election-forgets-the-tiers-start`, `log-keeps-no-skips`, `tombstones-age-past-an-absent-replica`, `reigns-go-while-a-broker-is-away` and `elections-are-summed-up-at-once`.
