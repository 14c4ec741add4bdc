# last-records-are-counted-as-offsets

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `last-records-are-counted-as-offsets`, `--from -1` printed nothing, and `-4` two records. In `consume-past-an-open-transaction-blames-copies`, the command said that a healthy partition needed a second copy.

**The cause.** N was taken from the end offset, though markers, aborted records and compacted ones have offsets too. An open transaction was noticed only at exactly the next offset.

**The fix.** `consume`, `group seek` and the dashboard read backwards, in stretches that double, until they have N records that a reader would get. A transaction that is open before the next offset is named.

**The tests.** Both cases.

**The cost.** Those records are read twice, and `group seek -N` reads them once.
