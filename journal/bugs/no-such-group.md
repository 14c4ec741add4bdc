# no-such-group

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

While a group's brokers were down, `shoal group describe` said that there is no such group, and `shoal group list` was empty and exited with 0.
Only live brokers are asked for their lists, and absence was taken for proof.

A group is now absent only if its coordinator gave a list. A list fails, after printing what was found, unless the leader of every partition of
`__consumer_offsets` gave one. The dashboard says so too. A user who may not describe that topic asks for those leaders with a question
that needs no right, which `rights::anyone_can_find_out_…` tests. The case failed before the fix, and holds with it.
