# damaged-leader-yields-in-vain

**Status:** open, no time. **Kind:** C.

**What is left:** If a new partition's leader is the only replica with any records, and one of them is damaged, the partition goes from election to election and takes no writes. Nothing that was acknowledged is known to be lost. Delete the topic. No test is marked for this.

Seed 31003883 of `5f19665` showed this, after the last fixes. A new topic's first leader had written a record that its followers never got, all three restarted, and that record was then found damaged.
The leader cannot feed its followers past the damage, so it yields. They have never caught up with a leader, so they are blank, and [may not win against a log that yields](bug-yield-to-a-blank-copy.md). After 5 s the first is elected again, and yields again.
It is a relative of [lost-record-strands-new-copies](bug-lost-record-strands-new-copies.md). No fix was tried in this round.
