# bad-sector-ends-a-broker-after-every-start

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** The last block of one segment became unreadable, on a broker with 900 busy partitions. It exited with "the data disk failed", soon within a second of each start. 0.4.0 held.

**The cause.** An unbundling appends to that block, its failure was fatal, and the checkpoint had each run do it again.

**The fix.** A file that has only an earlier run's writes is given up when a write or a sync of it fails. It is never written again, its bytes stay in their bundles, and its segment is verified and copied to a new file, or repaired. A failed write of an index only drops its points.

**The tests.** `a_file_that_refuses_the_bytes_which_an_earlier_run_has_bundled_is_replaced`, and the case `bad-sector-ends-a-broker-after-every-start`.

**The cost.** The broker may still exit once, and now names the file. The check had proposed never to. But the kernel reports a failed write-back once, so a checkpoint's later sync of this run's direct writes to that file would succeed in vain.
