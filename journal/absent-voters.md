# Restarted voters never outvote an absent one

A restarted voter used to count towards a majority plus one, which allows for one old disk. For more there were guesses: a wait of 3 s for the missing voter, one place for an
empty or a copied disk, brokers that bore witness, and a roll call. Each narrowed [metadata-goes-back](bugs/metadata-goes-back.md) and [old-voters-come-back](bugs/old-voters-come-back.md), and none closed them.

## The rule

A trusted majority is enough, for an election, a commit or a read. Without one, every voter must agree. A voter is trusted once it has registered, or if it is an [heir](heirs.md), whose memo was already
written before every vote and acknowledgement. No time-out makes it so. The 3 s, the witnesses' say in votes and the roll call for empty voters are deleted. A witness still raises the alarm, stops an only voter, and is
quoted in the status. A cluster that is well pays nothing but one more byte in a Raft message.

**The price:** there is no controller if too few voters have stayed up and one stays away. A lost rack, reboots in turn and a blackout from which all return need no operator.

### Anchors

Anchors that had all restarted were a quorum. With several old disks that fails in two ways. A and B commit with D, go back, and elect with C. Or all anchors go back to a time when they were anchors, and elect
without the voter that had since returned.

| Option | |
|---|---|
| While anchors suffice, commits include them all | The plan. By reasoning it closes only the first story, and four trusted voters of five would wait for one anchor. Not built. |
| That, and one anchor must be trusted | It closes both, at the same cost. Two of three anchors could reboot at once. Not built. |
| **Two are required, as before, and only one may have restarted** | Chosen. Any two quorums share a trusted voter. It costs time only where no majority has stayed up, and anchors in old folders keep their meaning. |

The model finds the second story in 14 steps, among three voters, whose commits did include every anchor.

### Empty voters

An empty voter copies its state from whoever has one, so a unanimous vote may be that of former voters. Of a majority that kept its disks, one knows of any later change. So several empty voters elect only beside such a majority, or beside
anchors that suffice. We first meant to stop only an empty *majority*. But two of four, in the midst of a change, do the same harm.

One of two voters may be empty, or a cluster of two could not replace a disk. That left a hole which the guarantees had admitted by reasoning: the other has stored its own removal, and does not know that it committed. It now waits in that case.

**The price:** three voters that have lost two disks always need `--take-over`. Before, a second broker with metadata could spare them that. Neither the command nor the setting helps, since nobody is absent.

## The command

`shoal gone` is the operator's word that the disks which answer may be believed. All other voters must agree, and a majority must know of no loss. That is plain Raft, so a wrong word, even on both sides of a cut, loses nothing while no disk has gone back.

| Question | Rejected | Chosen |
|---|---|---|
| What then suffices | The old majority plus one. Three voters would still need a take-over, with its alarm. | A majority. It also ends a wait for a dead anchor. |
| Where the word is kept | On disk, or in the metadata. A snapshot would bring it back during a later absence. | In the memory of each voter, until it hears the absentee or a leader does without excuses. |
| Who must hold it | The candidate. It may be cut off while the absentee returns and decides something. | Every voter that remains. A restarted one holds none. |
| A command that comes late | A time limit. | It names each voter's run, and the moment at which that run began to miss the absentee. |
| The way in | The peer port. It needs the cluster's secret, which `shoal status` does not. | The clients' port of any broker, which passes it on. Before registering, a broker lets only super users in. |

The record for partitions is bound to the moment at which the broker's state last changed. Without a controller that moment is known only after the operator has answered, so the command gives up if it is not done 28 s later.

Three things were wrong at first. Voters that made way for a slow ballot said nothing, and so missed each other: they now speak every 300 ms while they seek a leader. A voter that answers but whose disk hangs was not absent, so nothing named it, and the setting never gave it up. And the command said that the cluster went on while
partitions were still without a leader for other reasons. A voter that is heard but hears nothing is still not absent: it must be stopped first.

## What no rule can do

- **Every voter of some moment goes back to it.** Let A, B and C lose power, and return. Or let N join and replace C, and A and B be put back to before that, while N is away. The three see the same, and must go on in the first.
- **A majority goes back with its memory.** They see what they would after crashes of their processes.
- **Founders that are wiped beside one which has never seen a registration.** They see what founders do whose power fails.

A broker that knows better raises the alarm when it returns.

## The model

It no longer assumes one forgetful disk at a time. It assumes only that some disk remembers the last election and the last decision, and that no majority goes back with its memos. It breaks without either.

| Voters | Rollbacks | Also | States |
|--:|--:|---|--:|
| 3 | 3 | One entry / two | 126,489 / 13,444,645* |
| 3 | 2 | Two campaigns / two entries | 561,410 / 1,721,347 |
| 5 | 2 | | 2,147,725 |
| 3 | 2 | Two anchors | 1,740,361 |
| 3 | 0 | Two moves of heirs | 30,613,767* |
| 3 | 0 | Any two are said to be gone | 318,667 |
| 5 | 1 | Any one is said to be gone | 21,499 |

\* Only with `--ignored`. Some were counted before the last two corrections below. Three voters with two rollbacks, two campaigns and two entries were stopped at 9 GB, and five with three rollbacks after four minutes, both without a finding.
The real code is run through all 81 fates of four disks of five, each its own, old or empty.

- We guessed that unanimity would make [musters](bugs/lingering-candidate.md) needless. Without them three voters elect two leaders in one term, in seven steps.
- Two counter-examples were the model's own faults. A voter that had only heard of a term counted as remembering its election. And a leader could vote against its own unsynced entry without crashing.

## Tests that changed

| Tests | Change |
|---|---|
| Five of the quorum (`Site::BOTH`), four scripts (`Way`), the cases `last-decision-goes-unseen`, `lost-decisions-raise-the-alarm` and `two-histories-…`, and `after_one_voter_of_three_is_killed_the_others_survive_any_restart` | They run with `auto.gone.after.ms=3000`, and again under the defaults with the command. |
| `a_former_voter_and_two_empty_disks_…` (two), `former_voters_and_empty_disks_wait_if_…`, and the case `old-voters-come-back` | They demanded that two empty voters of three elect. Now they take over, and must keep what they had to keep before. |
| `two_of_three_voters_come_back_empty_…`, and `an_old_voter_that_has_heard_no_witness_waits_too`, formerly `old_voters_tell_a_candidate_…` | The same wait is explained in other words. |
| The three of `lingering.rs` | Three old answers could no longer add up, so they passed with their bugs planted. A fourth voter now answers too, and they fail again. |
| The unit tests of `counting.rs`, and the model's rows with two rollbacks | They follow the new rule. The row with two campaigns and two entries is split in three, since it now needs musters. |
| The storm's `forced_past_blank` and `forced_past_old` | They get their controller by the command. `two_old_disks_first` now runs by default, with the new `rack_does_not_return`. |

In one storm with those four drills, on six brokers, all 55,544 acknowledged writes stayed. The audit demands the 15 s only with harm in one rack, or once every broker is back, and the yardstick's blackout brings all back. So neither changed.
