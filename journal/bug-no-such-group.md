# no-such-group

**Status:** partly fixed. **Kind:** B.

**What is left:** `shoal group list` cannot tell that a coordinator is down if its user may describe neither the cluster nor `__consumer_offsets`; give it one of those rights, or use `shoal group describe`. No test shows it.

While a group's brokers were down, `shoal group describe` said that there is no such group, and `shoal group list` was empty and exited with 0.
Only live brokers are asked for their lists, and absence was taken for proof.

A group is now absent only if its coordinator gave a list. A list fails, after printing what was found, unless the leader of every partition of
`__consumer_offsets` gave one. The dashboard says so too. The case failed before the fix, and holds with it.
