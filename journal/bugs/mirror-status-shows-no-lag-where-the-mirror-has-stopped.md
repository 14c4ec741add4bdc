# mirror-status-shows-no-lag-where-the-mirror-has-stopped

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `mirror-status-shows-no-lag-where-the-mirror-has-stopped`: N84. The source loses a partition's records, and takes new ones that the mirror will never copy. On 0.3.0 it says: "500 records are not copied, and the lags are {'t': 0}"
- `mirror-status-hides-a-topic-without-a-copy`: N84. The mirror has died, and the source takes records in a new topic. In the control it takes them in the old one. On 0.3.0 it says: "1,000 records are not copied, and the lags are {'t': 0}"

**The cause.** A negative lag became 0, and only copies were listed.

**The fix.** The source's topics without a copy are listed with their lag. A copy that is longer than its source, a name that is taken and a noted flaw are troubles, and end the command with 1.

**The tests.** The cases.
