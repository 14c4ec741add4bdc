# hung-voter-of-bare-majority

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Two voters of five were dead, and the write-ahead log of a third hung. It kept its partition for all 30 s of the case, since a verdict needs three witnesses and none watches itself.

While the live voters are a bare majority, a voter's own report of its stall now counts as one witness. The others must still agree. The script found a second form: the hung voter was the controller, and the other two
could not elect another. It now demotes itself on the same evidence. `lost_leaders::a_voter_of_a_bare_majority_whose_wal_hangs_gives_up_its_partitions` shows both. It fails with the fix taken out. The case holds.

With one voter of three down, one witness and the broker's own word now suffice for a demotion.
