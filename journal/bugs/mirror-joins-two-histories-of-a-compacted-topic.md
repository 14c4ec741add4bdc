# mirror-joins-two-histories-of-a-compacted-topic

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `mirror-joins-two-histories-of-a-compacted-topic`: N83, M1. The source loses its only disk, and goes on from offset 0. Compaction empties the offset at which the copy ends. In the control each new record has its own key. On 0.3.0 it says: "the mirror ends with 0; its copy has 10 lost records, and then 2 of the new history"

**The cause.** Only the copy's last batch was compared with the source's, and compaction had removed that.

**The fix.** The last batch that both still have is compared. If they have none after the place where they parted, the comparison of keys that follows every gap finds what only the copy has.

**The tests.** The case, and `crates/mirror/src/flow/tests/overtaken.rs`.
