# old-voters-come-back

**Status:** partly fixed. **Kind:** A.

**What is left:** If every later voter joined after the old one went down, is not on `--join`, and is still down, the old one and two empty disks begin a second history. Wipe a replaced voter's disk, and start brokers with empty disks last. `a_former_voter_and_two_empty_disks_wait_for_a_successor_that_they_never_knew` shows it.

A voter that had been replaced while it was down started beside two empty disks. They copied its state and elected it. When the good copy returned,
50 of 150 acknowledged records were gone, and brokers exited. A unanimous vote counted however many voters were blank, but it was a vote of outdated voters.

The roll call of an only voter now covers this too (`crates/quorum/src/member/roll_call.rs`). Nobody wins with two blank votes until every `--join` address and
every broker on its disk has answered that it knows of nothing newer. Founders are exempt until a broker has registered.
The first attempt went by the applied state alone, and the case still failed: the successor's registration was the last entry on the old disk, and so not known to be committed.

The second held up every election while two voters were blank, even one that did not need them, which `three_trusted_voters_elect_without_two_that_came_back_empty_and_died` showed.

`a_former_voter_and_two_empty_disks_wait_for_every_broker_that_they_know_of` in `crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `empty-voters-call-no-roll`.

The cost: with two empty voters, any dead broker holds up the election, until `--take-over`. The status says so.

An independent check on real processes let the successor join only after the old voter had died, and lost 100 of 150 records. No disk that is up then names the successor, and the three see just what they
would after a blackout that cost a current voter its two fellows' disks. The only rule left is that two blank votes never elect without `--take-over`. That was not built: the case itself, and
`two_of_three_voters_come_back_empty_and_wait_for_the_third`, demand that the one good copy restores the cluster by itself.
