# new-leader-of-a-newly-tiered-topic-needs-the-store

**Status:** open, not reproduced. **Kind:** C.

**What is left:** If a topic that has deleted records is tiered while the store is away, and its leader then changes, the earliest offset is unknown until the store is back.

**Met:** in rare faults.

**Found by:** reading, while mending [tiering-begins-while-the-store-is-away](tiering-begins-while-the-store-is-away.md).

A new leader cannot tell deleted records from uploads that the metadata has forgotten.
