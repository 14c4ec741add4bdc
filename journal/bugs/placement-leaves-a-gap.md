# placement-leaves-a-gap

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from runs of the tests.

**How it showed.** `placement::topics_on_even_racks_are_balanced_and_need_no_repair` drew fresh inputs, and failed in 16 of 620 runs. On 24 brokers in four racks,
topics of 64 and 154 partitions were placed so that balancing at once moved a copy.

**The cause.** Followers are chosen greedily, and a topic's last partitions have little choice of rack and peers. They could leave one broker three copies above another.

**The fix.** After placing a topic, `close_gaps` gives a follower's place to an emptier broker if racks, fitness and peers allow it and the topic gets no less even.
No copy exists yet, so nothing is moved.

**An attempt that failed.** Closing only the gaps that balancing would close was not enough. The next topic could deal a leader to the fuller broker, and six runs of 40,000 inputs
each found such a case. Gaps that are one smaller are now closed too.

**The test.** `a_topic_whose_last_partitions_have_little_choice_leaves_no_gap_to_close` keeps three inputs, and we saw it fail without the fix. The property then held for 150,000 inputs.
The rule is still greedy: an independent check drew 1,500 larger clusters, and found a move in one of them, against five without the fix.

**A second pass** now closes the gaps that balancing would close, even if the topic gets less even or a broker gains a peer, since balancing would do the same at a higher price. That mended `nor_does_it_in_a_larger_cluster`, which was expected to fail.
Of 6,000 random clusters two still had a move, against five. In both the last topic was too small to give the fullest broker a follower's place to hand on, we believe.

**A leader's place** can now be handed on too, in the second pass, if the leaders stay as even. That mended `nor_does_a_small_topic_after_large_ones`, which was expected to fail. Of 12,000 other random clusters two still had a move
(`how_many_of_many_clusters_move_a_copy_at_once`). We did not run those without the change, or trace the two.

**The cost.** Two more passes over the new partitions. At 1,000 brokers the fullest has 611 copies where it had 615, with the same 20 to 24 peers.

**The last two** of those 12,000 were then looked into. In the one that was traced, a gap of two was left, since closing it would have cost a peer, and the fuller broker was next in turn for a leader. The next topic had to give it one, to keep the leaders even,
and had no follower's place there to hand on. The second pass now counts that leader in advance. `nor_does_the_last_of_many_small_topics` passes, and none of the 12,000 has a move. The rule is still greedy, so that is no proof.
