# Stopping only where it is needed

Two cases on real processes showed writes that stopped for no reason of safety. Each turned out to be one of a class.

## One voter is dead, and another restarts

A restarted voter counts only towards a majority plus one ([forgetful-voters](forgetful-voters.md)). So of three voters, one
dead and one restarted elected nobody, and the restarted broker could not register, follow or be vouched for. The partitions
themselves needed no new rule: once it has registered, its leader vouches for it, or two reports elect one.

Call the voter that never restarted A, the restarted one B, and the dead one C. The danger is that C is not dead. B and C may
have decided something while A was cut off, and B's disk may then have been rolled back. A sees the same in both cases.

| Option | |
|---|---|
| A vouches for B if B's disk is as it was at a clean stop that A saw. | A copy taken at that stop passes the test, whatever B has done since. It is safe only if B and C can decide nothing meanwhile, and then that rule does the work and the disk need not be looked at. |
| B tells one voter that it is stopping, and that voter vouches for it once. | By reasoning this is safe for three voters. It lives in one process's memory, and does nothing for a crash. |
| Remove the dead voter, since two voters are both needed anyway. | It uses code that we have. But a returning voter must be invited and seated before it counts, and a voter that was only cut off could not take the place of one that stops. |
| **Record in the log that every quorum must include certain voters.** | Chosen. |

We call those voters *anchors*. If every quorum includes them, a set that has them all overlaps every other quorum in two voters,
or in one that has not restarted. That is all that "a majority plus one" was for. There are two kinds:

| When | Anchors | A quorum must include | What then suffices |
|---|---|---|---|
| A bare majority remains, and the process of another voter has exited | That majority | Two of them | The anchors, after any restart of any of them, with one old or empty disk |
| A clean stop leaves one fewer than a majority | Those that stay | One of them | The anchors, if none has restarted, with any other voter |

A voter goes by the last entry that it knows to be committed, so two voters can be one entry apart. Anchors are therefore
*required* in one entry and made *sufficient* in the next, and lifted in two entries as well. A voter that is stopping stays until
both have committed, for at most the 4 s of its handover.

**Safety does not depend on who is dead.** That only decides whether anchors cost anything. They rule some majorities out, so we set
them only when each of those would need a process that has exited: one that has handed over, or one at whose address a knock is refused.
Its next run would be suspect anyway.

**A crash beside a silent voter still waits.** A machine without power looks like one that is cut off. To survive B's crash, the
quorum would have to rule out B and C as a majority beforehand, and then a healed C could not stand in for A. That is the fourth
promise, and we did not trade it. Setting anchors after some minutes of silence would be safe, and is a matter of policy that we left at first (an operator [can ask for it](bugs/reboot-beside-silent-voter.md), and a crash of the process alone [no longer waits](heirs.md)).
The counter-example is a model test, and the script `a_crash_is_not_vouched_for_while_the_silent_voter_may_have_decided_something`.

### The model

Any leader may set or lift anchors at any time, whoever is up, and a disk may go back to any log that it could have held. That includes
a copy taken at a clean stop, so the model needs no notion of one.

| Voters | Anchors | Changes of them | Campaigns | Entries | Crashes | Rollbacks | Recovery | States |
|--:|--:|--:|--:|--:|--:|--:|---|--:|
| 3 | 2 / 1 | 2 | 1 | 1 | 0 | 1 | | 556,058 / 723,994 |
| 3 | 2 | 4 | 1 | 0 | 0 | 1 | | 883,567 |
| 3 | 2 / 1 | 2 | 0 | 0 | 2 | 1 | yes | 54,201 / 55,383 |
| 5 | 3 | 2 | 0 | 0 | 1 | 1 | yes | 355,128 |
| 5 | 2 | 2 | 0 | 0 | 0 | 1 | yes | 21,686 |
| 3 | 2 / 1 | 4 | 1 | 1 | 0 | 1 | | 12,841,981 / 19,235,479* |
| 3 | 2 / 1 | 2 | 1 | 1 | 1 | 1 | | 6,853,048 / 8,757,682* |
| 3 | 2 / 1 | 2 | 2 | 1 | 0 | 1 | | 10,454,457 / 14,505,342* |
| 3 | 2 / 1 | 2 | 1 | 1 | 0 | 2 | | 3,187,811 / 4,105,547* |
| 5 | 3 / 2 | 2 | 1 | 0 | 0 | 1 | | 4,812,092 / 5,337,525* |

\* Only with `--ignored`.

| Rule switched off | What happens | Steps |
|---|---|--:|
| `AnchorsAreRequired` | The voter that seemed dead has decided something with the one that forgot | 12 |
| `TwoOfManyAnchorsAreRequired` | The same, where the one that forgot is an anchor | 12 |
| `FewAnchorsMustBeTrusted` | A lone anchor vouches for its own old disk | 12 |
| `AnchorsNeedAMajority` | A lone anchor holds the only copy | 12 |
| `AnchorsAreRequiredFirst` | A voter does not know yet that anchors are set | 9 |
| `AnchorsAreRequiredLast` | An anchor does not know yet that they are lifted | 15 |
| `ProposalsCarryTheCommit` | A candidate goes by anchors of long ago | 12 |
| `ForgetfulWhileItsVoteCounts`* | A lingering candidate adds up two rollbacks | 15 |

**The last is a hole that we did not foresee, and it narrows our assumption.** A voter votes, forgets that, and recovers under the old
leader, which anchors now let it do without the candidate. A second voter then forgets too, and gives the candidate its last vote.
Five voters had a hole of this shape already (V5 in [model-check](model-check.md)). So a disk counts as forgetful until any candidate
that it voted for has stood down. A running candidate gives up its votes within a few seconds, so this needs one that is paused.
That hole [has since been closed](bugs/lingering-candidate.md), and `VotesNeedAMuster` has taken the place of the assumption.

Not checked: one set of anchors followed by another, anchors around a change of voters (they are lifted first), and heartbeats under
anchors. With heartbeats kept in the state, the rows of four changes and an entry ran out of 25 GB or of 400 s.

## A topic that needs three in sync

The leader had one number for two ideas: the smallest ISR that is safe, which is two, and the smallest that the topic accepts for a write.
Using `min.insync.replicas` for both did three kinds of harm once a replica was dead.

- The leader vouched for nobody, so a restarted follower stayed suspect and could not succeed it.
- The high watermark stood still. A new leader then hid its predecessor's last *acknowledged* records, against the first promise.
- With five copies and a minimum of four, returning followers were not admitted one at a time.

Now only accepting and acknowledging a write go by the topic's minimum. The price is that a write which was refused after it was appended
can be read while only two replicas hold it. A slow follower that the minimum needs is kept in a proposal, which vouches for nothing new.

## A damaged copy while another is down

A damaged log may hold the second copy of some record, so it is not cut until two others are in sync. It also stopped following, which
nothing required: its end is sound. Its leader now tells it to carry on, counts what it syncs, and does not vouch for it. Cutting it at once
would have been simpler, but would leave one copy whose own damage may not have been found yet. The replicas' model has both new rules, and
breaks without either (`OnlyTheTrustedStayUnheard` in 10 steps, `VouchingAwaitsTheCut` in 13).

## What the simulator found

Three in ten of its topics now have a minimum. A tenth of its seeds end in an outage in which as many voters as can be spared stay down while
the others restart, and after each restart it demands all the progress that is safe (`crates/sim/src/check/progress.rs`).

- **A stopping voter took the last one's anchors for its own,** and left too soon. That was 7 of the first 12,000 seeds, each a rolling
  restart among five voters.
- **A change of voters lifted the anchors that a stopping voter had just left behind,** and could not finish without it: 1 seed in 10,000.
  A later seed showed the root, which was older than anchors: a change counted on a voter that had handed over but still answered, removed
  a live one, and left two of four. No change of voters now begins while one is leaving, and [one that has begun is finished](fresh-seeds.md).
- **A stopping voter left early beside a silent one that was not fenced yet,** in 1 seed of 12,000. It now also waits while the anchors are
  changing, and as the leader it goes by who answers.
- **A stored batch's retry was refused for good,** in 2 of those seeds. A producer left some batches with a dead leader, sent five more
  to the new one, gave up on those too, and sent the first again. The five then arrived late, so the first was not among the last five when
  it was retried. The hole was old, but a minimum of three keeps a slow follower in the ISR and so keeps batches unanswered for longer. A new
  leader now remembers all of a producer's batches until it has taken eleven. That can cost 160 bytes more for each producer and leader.
- Our first outage waited for a whole cluster under load. With lowered thresholds a follower may never catch up under load, so such a seed now
  has no outage.

The twelve bugs that were planted for this are listed in [planted-bugs](planted-bugs.md#stopping-without-need).

## Stops that remain

Since [heirs](heirs.md), the first two need a reboot.

- A voter that crashes while a bare majority remains and the others are silent, as above. So does one that stops cleanly while another has.
- A second fault within two commits of the first, before anchors are in place, or while they are lifted for a change of voters.
- For two commits after a voter has returned, the quorum still needs its anchors.
- A move completes once two of its new replicas are in sync, whatever the topic's minimum. That [has since been mended](bugs/move-ends-below-minimum.md).
