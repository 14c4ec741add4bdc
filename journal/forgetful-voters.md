# Voters that forget

The majority plus one of this page has since become [every voter](absent-voters.md).

Raft assumes that a voter remembers its votes and its log. A restored disk does not, and looks sound. The rules were
settled in [model-check.md](model-check.md); this is how they were fitted around raft-rs.

- **Counting.** A voter is suspect from its start until a leader has told it that its registration committed, and its own
  log has synced that. A set that needs a suspect must be a majority plus one. raft-rs counts bare majorities, so we hold
  votes back until they are enough, and set its commit index back to ours after every call. Holding acknowledgements back
  instead would (by reasoning) stall its flow control.
- **Damage** needs no rule of its own. The log is cut at the first bad frame, which makes it an old disk. The identity is
  stored three times, so it survives.
- **A lone voter** has nobody to outvote it. It refuses to start past damage in mid-log, and [asks everybody that it
  knows of](#a-disk-from-when-there-was-one-voter) before it stands.
- **The override**, `--take-over TERM`, makes one broker the only voter, after gathering what its peers have applied. Term
  and index leap ahead, so whoever returns is just far behind. Naming the term makes the flag work once.

The price: of three voters, one dead and one restarted elect nobody, and say so. [Anchors](needless-stops.md) later removed most of it.

## What a take-over must leap past

Term and index leapt, and nothing else did. But the lost decisions had also used up leader epochs and registrations, and others remembered those.
The first 600 seeds with a take-over showed one half of that, and reading its cause showed the other.

- **Leader epochs.** A surviving leader had been told of a later epoch by a peer, and stood down until its metadata would reach that. It never did, so
  the partition took no more writes. Six of the first 3,600 seeds ended so. An epoch could also have got a second leader.
- **Registrations.** A producer id begins with its broker's registration, so two producers got the same id. One's batch can then be taken for a retry of the other's.

| Option | |
|---|---|
| A leader that has stood down resumes when the index leaps | It mends the wait, but not two logs with different records of one epoch. |
| Ask every broker for its highest epoch | Those that are down cannot answer, and no broker knows which ids producers hold. |
| **Both counts leap by 100,000** | Chosen. It is what term and index do. Every partition begins a new epoch, which costs each follower one new session. |

Two scripts in `voters.rs` hold this. In the seeds, nothing is excused if the survivors knew every decision and the lost voters return with their disks, one at
a time. Otherwise those disks are wiped, and the demands are those of [any other disaster](blank-disks.md).

We guessed that the operator could act as soon as the survivors missed the controller. A message that had been under way for seconds then
reached the restarted broker, which rightly did not take over, and said so. Waiting 4 s longer still failed in seed 518, whose storm had held messages back. The simulator's operator now tries
again, but only if the broker has heard of a controller or a later term.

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

## A disk from when there was one voter

A lone voter used to listen for a second, and then stand. One whose disk had been rolled back to before the cluster grew, and that was cut
off, began a second history. [A seed](fresh-seeds.md#after-seven-changes-were-merged) showed that any cluster could have such a disk.

We first took the founding for the cause, but the first state already names up to five founders. It was the controller that gave up on
founders after 10 s without a registration, and went down to one voter. It now goes no lower than two. The price is that a founder whose
fellows cannot register still needs them for every decision. A single voter remains for a cluster of one, a drain down to one, and a take-over.

| Option for those | |
|---|---|
| Listen for longer | Any cut outlasts it. |
| Never stand alone if the join list names others | A cluster that was drained or taken over could never restart. |
| Wait for one answer, or for a majority of the join list | A broker without a seat keeps no log, so after a restart it answers that it knows of nothing. A script has such a bystander. |
| Every broker keeps the newest index on disk | It costs all brokers a write at each change of voters, and still says nothing if they were away. |
| **Wait until all that it knows of have answered with nothing newer** | Chosen. A second voter stores its seat before anything more commits, so it never gives that answer. |

It knows of the join addresses, the brokers in its state, and the contacts beside its log. The contacts are not rewritten meanwhile, since a log that
was cut at some damage may name fewer. The question is a message of its own. A beacon does not say which address was dialed, so a broker would wait for
itself under another name, and an old beacon might still be on its way. An older Shoal does not answer it.

The price is that a true lone voter waits for a dead broker that it knows of, until `--take-over`. That is a second take-over, if it restarts before anybody
has joined it after the first. The second of listening stays, for later voters that it has never heard of. A broker with no join list and no peer still
starts at once, since every restart of a cluster of one would otherwise pay that second. [The guarantees](../docs/limits.md#rollbacks-and-damage) say what is left.
The argument is by hand and by seeds. About one seed in twenty now drains its cluster down to one voter first, and brings that disk back in the storm.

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
