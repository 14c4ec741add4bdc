# old-voters-come-back

**Status:** fixed. **Kind:** A.

**The fix.** Empty voters elected a former one, and began a second history. [Now they elect only beside a majority that kept its disks](../absent-voters.md#empty-voters). `two_former_voters_and_two_empty_disks_wait_for_a_successor_that_they_never_knew` holds. The rest of this page is from before.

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

**Brokers without a vote now bear [witness](metadata-goes-back.md#witnesses).** One that had restarted used to answer the roll call that it knew of nothing newer, since it kept no metadata. It now says how far the log had got, and the roll is not complete
until a log reaches that far. So does the memo of a machine whose folder was emptied. Every broker that the old disks name must answer, so in a cluster of any size it takes only one that saw the successor join.
`former_voters_and_empty_disks_wait_if_a_broker_without_a_vote_remembers_more` fails with the planted bug `witnesses-are-not-heard`.

**Why the rest stays.** The whole rule is that two blank votes never elect. But the case `old-voters-come-back` demands that one good disk, one outdated disk and two empty ones go on by themselves. Had the good one been replaced in its turn,
by a broker that joined after it died, those four would see just the same. That is the test that is expected to fail. So that case and a whole fix exclude each other.

**An attempt that was taken back.** In `7430ba3`, half a quorum of empty voters elected nobody unless some broker had run all along. That made the expected failure pass, and an independent check did not break it. But after a blackout that cost
two disks, a cluster then stayed down even once its good disk was back, so the case and three tests passed only with a take-over added to them. They are not wrong, and those replacements were less strict. Nor did it close the
whole: a broker that runs on while cut off from the last decisions still lets empty voters lose them. It sees just what it would if their disks had been wiped with nothing decided, and then P63 demands that they rejoin.
