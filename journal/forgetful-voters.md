# Voters that forget

Raft assumes that a voter remembers its votes and its log. A restored disk does not, and looks sound. The rules were
settled in [model-check.md](model-check.md); this is how they were fitted around raft-rs.

- **Counting.** A voter is suspect from its start until a leader has told it that its registration committed, and its own
  log has synced that. A set that needs a suspect must be a majority plus one. raft-rs counts bare majorities, so we hold
  votes back until they are enough, and set its commit index back to ours after every call. Holding acknowledgements back
  instead would (by reasoning) stall its flow control.
- **Damage** needs no rule of its own. The log is cut at the first bad frame, which makes it an old disk. The identity is
  stored three times, so it survives.
- **A lone voter** has nobody to outvote it. It refuses to start past damage in mid-log, and if it knows of any peer it
  listens for a second before it stands, in case its disk dates from before the cluster grew. Both are best efforts.
- **The override**, `--take-over TERM`, makes one broker the only voter, after gathering what its peers have applied. Term
  and index leap ahead, so whoever returns is just far behind. Naming the term makes the flag work once.

The price: of three voters, one dead and one restarted elect nobody, and say so. [Anchors](needless-stops.md) later removed most of it.

## A wrong guess: newcomers need no learner stage

Every broker has the log, so we seated a newcomer as soon as it had caught up. The first rack-loss run on real processes
showed the hole. With two of five voters dead, the controller added a sixth. Four were now needed, the fourth had not
answered yet, and the leader stepped down 10 ms later. The newcomer stayed suspect for want of a leader, and there was
no controller until the rack returned 15 s later. Our tests had replaced only one dead voter at a time.

Now a newcomer is invited first, and seated only when it is trusted already. A silent voter leaves before its replacement
sits down, and a change of voters restarts the leader's patience.

## From two voters to three

The model check left out changes to the set of voters, and a seed found a hole there. A silent voter leaves before its replacement
comes, so three voters become two, A and B, and then three again with C. A stores the entry that adds C, but its disk fills before it
can store that the entry committed. B and C go on deciding. Then the power fails, and B's disk is wiped. A starts, still counts
among two, and wins with the vote of the empty B, in a term that has had a leader already. Only one disk had forgotten anything.

A set that relies on a suspect must share two voters with every earlier majority. Among three voters or more, a majority plus one
does so even if a voter has been added or removed since. But two voters have no majority plus one, and they share only B with B and C.

| Option | |
|---|---|
| Add the newcomer first, and pass through four | It leaves the same step open in a cluster that grows from two brokers to three. |
| A candidate that holds the entry also asks C | If the entry never committed, C is no voter, and two sound voters could wait for it for ever. |
| A takes the entry for committed, since two voters cannot elect without it | It is true only as long as A's own disk remembers. |
| **C counts as a suspect for one more entry** | Chosen. Whoever stores that entry also stores that the first one committed. |

Only the last was built. It is Raft's joint consensus, expressed in the counting that we already had. A new leader's empty entry does
not end the probation, because it may be stored before the first entry commits. The price is one more round of syncs in which both old
voters are needed. The argument is by hand and by seeds, and the model still has a fixed set of voters.

## Can the tests fail?

6,000 seeds of loss, reordering, cuts, pauses, power cuts, rollbacks, flipped bits and voter changes pass (463,000 entries,
53,000 elections). We then broke one rule at a time:

| Planted | Caught by |
|---|---|
| Suspects count towards a bare majority | three scripted tests; random seed 22 |
| The same, for acknowledgements only | two scripted tests; not by 200 seeds |
| Promises leave before their sync | a scripted test; random seed 51 |
| Messages for an earlier incarnation are accepted | at first by nothing; now a scripted test |
| Progress is not reset for a new incarnation | at first by nothing, because pulling hides it; now the same test |
| A lone voter does not listen | a scripted test |
| A newcomer is seated while suspect | a scripted test |
| A vote is repeated for another incarnation | **nothing** |

The last is guarded twice: every answer to a pre-vote carries the voter's term, so a rolled-back candidate learns that
term before it can ask for it again. The rule stays, because the model was checked with it.
