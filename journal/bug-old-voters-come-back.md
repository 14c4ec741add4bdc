# old-voters-come-back

**Status:** partly fixed. **Kind:** A.

**What is left:** If half the voters come back empty while a broker that was cut off from their last decisions runs on, those decisions are lost, even if their disks were only not mounted. Every other broker that they know of must have missed them too. Start brokers with empty disks last. `two_empty_disks_wait_for_their_own_if_the_brokers_that_run_were_cut_off` is expected to fail.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A voter that had been replaced while it was down started beside two empty disks. They copied its state and elected it. When the good copy returned,
50 of 150 acknowledged records were gone, and brokers exited. A unanimous vote counted however many voters were blank, but it was a vote of outdated voters.

The roll call of an only voter now covers this too (`crates/quorum/src/member/roll_call.rs`). Nobody wins with two blank votes until every `--join` address and
every broker on its disk has answered that it knows of nothing newer. Founders are exempt until a broker has registered.
The first attempt went by the applied state alone, and the case still failed: the successor's registration was the last entry on the old disk, and so not known to be committed.

The second held up every election while two voters were blank, even one that did not need them, which `three_trusted_voters_elect_without_two_that_came_back_empty_and_died` showed.

`a_former_voter_and_two_empty_disks_wait_for_every_broker_that_they_know_of` in `crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `empty-voters-call-no-roll`.

That costs a wait: with two empty voters, any dead broker holds up the election, until `--take-over`. The status says so.

An independent check on real processes let the successor join only after the old voter had died, and lost 100 of 150 records. No disk that is up then names the successor. A simpler story needs no successor at all:
one broker of three lags, and the other two start before their disks are mounted. The case `lagging-voter-leads-empty-ones` lost 100 of 100 records that way.

**Now one disk's word never leads voters that have lost theirs.** A second broker must answer the roll call that has a log of its own, or has been registered all along. Otherwise the cluster waits for a disk, or for `--take-over`,
which raises the alarm and gives out no epoch twice. Founders are blank too until they have registered, so each disk records whether the first state that it was given named its broker. If not, it has had nothing to forget.

`a_former_voter_and_two_empty_disks_wait_for_a_successor_that_they_never_knew` was expected to fail, and passes. It and `a_lagging_voter_and_two_empty_disks_wait_until_one_of_those_is_mounted` fail with the planted bug `one-disk-leads-empty-voters`. Both cases hold.

**The cost:** a cluster of three that has really lost two disks no longer comes back by itself, even if the third is up to date. It cannot know that. It needs `--take-over`.

**Brokers without a vote now bear [witness](bug-metadata-goes-back.md#witnesses).** One that had restarted used to answer the roll call that it knew of nothing newer, since it kept no metadata. It now says how far the log had got, and the roll is not complete
until a log reaches that far. So does the memo of a machine whose folder was emptied. Every broker that the old disks name must answer, so in a cluster of any size it takes only one that saw the successor join.
`former_voters_and_empty_disks_wait_if_a_broker_without_a_vote_remembers_more` fails with the planted bug `witnesses-are-not-heard`.

**Now no disks at all lead half a quorum of empty voters.** Two outdated disks were still enough. Had the good disk of the first story been replaced in its turn, by a broker that joined after it died, the four would have seen just the same.
That was left open, because the case `old-voters-come-back` demanded that they go on by themselves. But no promise demands it, and P38 forbids the loss. So if half the voters or more have lost their disks, some broker that
answers the roll call must have been registered all along. After a blackout none has, and the cluster waits for one of the lost disks or for `--take-over`.

`two_former_voters_and_two_empty_disks_wait_for_a_successor_that_they_never_knew` was expected to fail, and passes.

**The cost:** after a blackout that costs two disks of three voters, or three of five, a cluster of any size needs `--take-over`, even if a disk that is left is up to date. The case and three tests, which ended with such a cluster going on by itself,
now [follow the status and take over](replaced-tests.md#half-the-voters-empty-and-leaps-of-the-clocks).

**Why the rest cannot be closed.** Take three voters, and a fourth broker. In one run two voters lose their disks, while the other two brokers run on and hear nothing from them until they are back. In the other those two brokers are cut off for that time, and the two voters
first decide something. All four see the same in both. The brief promises that wiped seeds rejoin their cluster (P63), which takes a controller in the first, and P20 forbids one in the second.
`most_voters_are_wiped_while_the_others_run_and_need_no_take_over` holds the first. We did try the whole rule, by which half a quorum of empty voters always waits. It would close this too, but no wiped majority would then rejoin without an operator.
