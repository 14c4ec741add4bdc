# Backups of a standby, and restores under a term

**The problem.** Nothing holds a mirror's markers back while its standby is backed up. In 0.4.0 the backup watched the mirror's ties, and added the markers that they called for. Where a standby had no ties it
[only warned](bugs/backup-of-an-unsure-standby-only-warns.md). To fail instead had been tried, and [a busy standby then got no backup](bugs/standby-beside-long-transactions-gets-no-backup.md).

**The choice.** A standby now has a cut or it has none, so the backup takes that cut over or refuses. It reads in this order:

1. The starts and the commits. Whatever they rest on is covered by a cut that is on record by now.
2. The copies' ends. Every commit marker before them is covered by such a cut too.
3. The last cut, with its bounds.
4. The stages, to their ends. They have all that this cut covers.

The manifest keeps the bounds, and the restore writes an abort in the place of each commit marker that they do not cover, as a forced promotion does. It writes straight into the topics, and needs no stage.

## What the first design missed

- **A cut has no bounds for a first copy,** whose markers never pass a stage. So each bound is raised to the copy's end of step 2. That is why the ends are read before the cut.
- **The next backup must not inherit from a stage.** A forced promotion in between turns an uncovered commit into an abort at the same offset. The promoted topic has no bounds, so its next backup would have restored the commit,
  in one partition of two. What lay in a stage is therefore kept apart, and is copied again. It is about a second's records, unless the mirror was behind.
- **A later cut may compact or delete what is being read.** A value could go for a successor that our bounds abort. The backup tries again if it meets a hole in step 4, or a gap while the cut has changed.
  To try again at every gap would fail each backup of a standby whose mirror had died while it was passing one.

Reading only the copies, as a mirror of a standby does, was weighed. Once the mirror is dead, the stages may hold markers that the cut covers, and nothing drains them. A backup just before a forced promotion is an ordinary use.

## Formats

A manifest names the earliest format that can hold it. It has format 3 only with a stage, or with [a marker that aborts all](holes-and-gaps.md). Neither exists before cluster version 12, so until then 0.4.0 reads every new backup.
Formats 1 and 2 are restored and inherited as before. One with a doubt needs `--accept-loss`. The restore does not pass over it to an older one, since an hourly backup of such a standby has the doubt every time.

## The restore

It takes a term after its checks, so a refused restore displaces nobody. In 0.4.0 the commits came before the records, for the sake of running consumers. Now a group waits until the promotion, so they come after the records, under the
restore's one cut. A forced promotion of a topic that lacks records therefore refuses.

The question whether consumers were started anew comes last. A restore may take hours, in which that can be done, and a second run with the flag copies nothing again.
