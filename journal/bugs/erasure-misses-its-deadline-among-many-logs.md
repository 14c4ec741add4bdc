# erasure-misses-its-deadline-among-many-logs

**Status:** open, no time. **Kind:** E.

**Feature:** disks. **Title:** An erasure misses its deadline among many logs.

**What is left:** With tens of thousands of partitions on a broker, an erasure can miss a short deadline by minutes.

**Met:** in one fault.

**Test:** `erasure-misses-its-deadline-among-many-logs`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A deleted record stayed for 60 and 102 s beyond a deadline of 60 s. It breaks P116.

**The cause,** by reading. Each segment is a pass of its own, and each pass visits all logs.

**A fix to try.** List the segments once, and copy many small ones in a job.
