# dead-letters-stall-their-broker

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** Share groups decompress without a bound.

**What is left:** With batches that inflate enormously, one small request of a share group stalls its broker until it is fenced.

**Met:** under attack.

**Test:** `dead-letters-stall-their-broker`, `share-fetch-of-compacted-batches-stalls-its-broker`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Batches of 2 KB that inflate to 60 MB held other topics' writes for 4 to 7 s. It breaks P89.

**The cause,** by reading. `Letters::write` and `stretches_of_records` inflate on the data thread.

**A fix to try.** Give that thread one allowance for a turn.
