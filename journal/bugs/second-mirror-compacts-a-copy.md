# second-mirror-compacts-a-copy

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [stale-plan-compacts-a-copy](stale-plan-compacts-a-copy.md).

**How it showed.** A mirror was paused just before it made a copy compacted, and the source was changed back. Its request arrived after `mirror --once` had copied 100 records of one key. The standby kept 2 of 101 records, and its promotion said nothing of that.

**The cause.** A mirror holds back only its own writes while it changes a copy's configs. And it let the copy compact up to its end, whatever configs either side had by then.

**The fix.** A mirror reads the ends, and then the source's configs. It allows compaction only if the source is compacted then, and its note names the source's `min.compaction.lag.ms` and `delete.retention.ms`. The brokers compact nothing of a copy while it has lower ones. So it does not matter when a change of configs arrives.

**The tests.** The case failed before. `a_copy_is_compacted_only_by_configs_that_its_source_had` shows the brokers' part.

**The cost.** The mirror reads the configs of compacted topics once more, at most once a second.

[A promotion just then](late-request-compacts-a-promoted-copy.md) is left, and so is cluster version 10.
