# unvouched-leader-stays

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a power cut the elected leader reached neither follower, and took no write for all 35 s of the case. A resignation needed a trusted successor, and only that leader could vouch for one.

[The followers' word](../lost-leaders.md) now gives the partition a leaderless epoch if two restarted members serve. They elect one of themselves by the usual rule, and the old leader is passed over for 10 s.
`lost_leaders::a_leader_that_never_reached_its_restarted_followers_makes_way_for_them` shows it. It fails with the fix taken out. `lost_leaders::the_word_of_one_restarted_follower_does_not_make_it_the_leader` guards the other side. The case holds.
