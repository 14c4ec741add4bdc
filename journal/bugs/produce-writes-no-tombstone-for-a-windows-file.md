# produce-writes-no-tombstone-for-a-windows-file

**Status:** fixed. **Kind:** B.

**The bug,** in 0.5.0. `shoal produce` keeps carriage returns and a byte-order mark, so such a file writes no tombstones.

**Found by:** an independent check of 0.5.0.

**How it showed.** It stored the value `\r`, and said "Wrote 2 records". Kafka's console producer writes tombstones. It breaks Q51.

**The cause.** Lines were split only at line feeds.

**The fix.** A carriage return before a line feed and a leading byte-order mark are dropped, unless `--raw` is given. `shoal user set` drops the mark too.

**The test.** The case of this name, which fails on 0.5.0.

**The cost.** A script whose values end in a carriage return needs `--raw`.
