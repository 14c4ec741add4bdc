# clone-at-the-same-addresses-uploads-at-first

**Status:** fixed. **Kind:** B.

**Found by:** reading [the fix for other addresses](clone-uploads-into-productions-store.md).

**How it showed.** A clone in a network of its own took 50 records just after its start. Its original had lost nothing, and later raised a loss alarm. If the clone was written to 30 s later, there was none.

**Cause:** Until the pulse beats again, the clone looks like the original after a blackout.

**What was tried.** Uploads waited until the run held the store, as deletions do. The case then held. But [one cut-off broker stopped all uploads](cut-off-broker-stops-all-uploads.md) of a restarted cluster, which is worse than a false alarm, so that is undone.

**The fix.** The clone uploads under [a timeline of its own](../timelines.md), and the running original ignores those objects. If the original has a blackout before it meets one, [the alarm stays](unmet-drill-passes-for-a-forgotten-past.md).

**The tests.** The case, and `a_running_cluster_neither_reads_nor_deletes_nor_is_alarmed_by_the_objects_of_a_clone`.
