# position-without-an-epoch-skips-new-records

**Status:** open, tried. **Kind:** A.

**Feature:** mirroring. **Title:** An old position without its epoch skips new records.

**What is left:** After a restore or a forced promotion, a program that keeps its old position without its leader epoch, although the operator has confirmed that all were reset, misses the new records before that position.

**Met:** in rare faults.

**Two histories:** A topic is restored to 100 records, and gets 100 more. One consumer reads those up to 150, and commits 150. Another had read up to 150 before the loss, and commits 150 now, or fetches from there. Without a leader epoch, both send the same bytes.

**Test:** `position-without-an-epoch-skips-new-records`.

**Found by:** reasoning, as the rest of [old-place-passes-once-the-log-has-regrown](old-place-passes-once-the-log-has-regrown.md).

While the log is still shorter than such a commit, it is taken back to the copied end. A gap in the offsets would end this limit, and [was turned down](../mirror-terms.md).

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Refuse a group's jump over the copied end until one of its clients has fetched across it. What a broker does today is held by `an_old_place_without_its_epoch_passes_once_the_log_has_regrown`.

**That would not do.** In the case, the old consumer's own library fetches across the copied end. With the broker killed just before its commit, it had the new offsets 100 to 199 in its buffer.
So even its fetches are those of a consumer that has read up to 150. To refuse every such commit would stop for good the clients that send no epochs.

**What was tried.** A restore left a gap of 2³² offsets before its promotion (9d2a65e2a, 3ade12262). That does end the loss: kcat, from the old offset 150, read all 100 new records.
But a group that had three records to read had a lag of 4,294,967,300, and keeps it until its next commit in that partition, which for a quiet one may be never. Offsets were no longer dense, which is a promise of its own.
The three cases that were run, this one among them, know records by their offsets, and all failed. It was taken out. As a choice of the operator's it would do, but that is a feature, and no default.
