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

The price: of three voters, one dead and one restarted elect nobody, and say so.

## A wrong guess: newcomers need no learner stage

Every broker has the log, so we seated a newcomer as soon as it had caught up. The first rack-loss run on real processes
showed the hole. With two of five voters dead, the controller added a sixth. Four were now needed, the fourth had not
answered yet, and the leader stepped down 10 ms later. The newcomer stayed suspect for want of a leader, and there was
no controller until the rack returned 15 s later. Our tests had replaced only one dead voter at a time.

Now a newcomer is invited first, and seated only when it is trusted already. A silent voter leaves before its replacement
sits down, and a change of voters restarts the leader's patience.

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
