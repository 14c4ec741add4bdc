# new-voter-is-not-answered

**Status:** fixed. **Kind:** C.

**Found by:** the simulator's seeds.

In seed 50 of `179ee74`, a broker took over, seated a second voter, and stepped down 2.3 s later. It had not even registered.

Every broker had pulled a snapshot from it, which used up what it answers in a second, a limit that the seed had lowered. A new voter is no child in the tree, so it learns of its seat only by a pull. Those went unanswered, and the two voters were no quorum.

A voter that lacks only entries is now always answered. The seed passes at that commit with only this change. `a_voter_gets_the_entries_that_it_lacks_however_much_others_have_pulled` fails without it. Up to five voters can now exceed that limit, by the entries that are in memory.
