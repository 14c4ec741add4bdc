# late-replica-of-a-newly-tiered-topic-needs-the-store

**Status:** open, not reproduced. **Kind:** C.

**What is left:** If a topic that has deleted records is tiered while the store is away, a leader whose replica was down then, or was built since, may refuse the earliest offset until the store is back.

**Met:** in rare faults.

**Found by:** reading, while mending [new-leader-of-a-newly-tiered-topic-needs-the-store](new-leader-of-a-newly-tiered-topic-needs-the-store.md).

**A fix to try:** The leader tells its followers that its start is from before the tier.
