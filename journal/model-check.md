# Model-checking the rules for forgetful disks

The design's rules for old and empty disks (sections 7 and 8) had been traced by hand only. `crates/model` checks them
exhaustively, within small bounds, with stateright. It is a model of the design and shares no code with the broker.

    cargo test -p shoal-model -- --nocapture    # 16 s on 32 cores, 118 s of CPU; prints every counter-example
    cargo xtask long models                     # the larger bounds, a few minutes

## Holes in the design

V1 to V4, R1 and R2 were found by reasoning while writing the model, which then confirmed them. V5 came from the search.

- **V1. A vote is for an incarnation.** Raft repeats a vote for the same candidate in the same term. A rolled-back leader
  so wins its own term again, even unanimously, and can write a second entry at one term and index.
- **V2. A Raft message names its recipient's incarnation,** and no other acts on it. Otherwise votes for a candidate's
  longer log elect it after a rollback, and a heartbeat sent before the leader knew of the restart commits entries that are
  gone. The planned rule, to drop messages *from* older incarnations, stops neither; the model is safe without it.
- **V3. An incarnation is random.** A counter on the disk rolls back too, and the old registration vouches for the new start.
- **V4. A voter is trusted once its own log holds its registration and a Raft leader has told it that this committed.**
  That it committed elsewhere is not enough: the voter may still have an empty log and an old term.
- **V5. Two rollbacks in turn can add up,** with five voters. A candidate takes a second vote from one forgetful voter,
  lingers while that voter recovers, and takes another from the next: four of five, and two leaders in a term. We narrowed
  the assumption (below); check-quorum and election timeouts keep such rivals short-lived. The alternative, not modelled,
  is to ask every suspect again whenever a new incarnation appears, which needs a round number in every Raft reply.
- **R1. Damage needs what a restart gets.** It brings no new incarnation, so the leader keeps the replica's old
  acknowledgements and can vouch for it while it cuts its log. So the record of damage always ends the leader epoch. The
  replica neither leads, follows nor reports from finding the damage until it has cut, and it cuts only after applying that
  record: seeing itself Behind is not enough, since its metadata may lag. With this it need not wait to be Behind at all.
- **R2. A refusal is final only if no copy of the proposal can still be accepted.** Otherwise a retry admits a member that
  the high watermark has stopped waiting for.

## What "one forgetful disk at a time" means

A disk becomes forgetful when it loses anything it had synced: it is rolled back, wiped or damaged. Losing unsynced writes
does not count. No second disk of the same partition, or of the voters, may become forgetful until:

- **for a replica,** the controller has recorded that restart or damage, *and* the replica is not Suspect: it has since been
  vouched for or won an election by reports, or it is Behind;
- **for a voter,** it is trusted again (V4). It was also assumed that no leader or candidate that it has left behind still runs (V5), until [a rule took the place of that](bugs/lingering-candidate.md).
  The voters' counts below are from before that rule.

## The rules are enough, within these bounds

Replicas: one leader an epoch, and every leader holds, in place, all that an earlier one acknowledged or let be read.

| Live replicas | Writes | Elections | Set changes | Crashes | Rollbacks | Damages | States |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 | 1 | 1 | 1 | 0 | 1 | 0 | 267,609 |
| 3 | 1 | 1 | 1 | 0 | 0 | 1 | 233,415 |
| 3 | 1 | 1 | 0 | 1 | 1 | 0 | 340,990 |
| 3 | 1 | 1 | 1 | 0 | 2 | 0 | 2,218,065 |
| 3 | 1 | 2 | 1 | 0 | 0 | 0 | 547,088 |
| 2 | 2 | 3 | 0 | 0 | 1 | 0 | 1,450,833 |
| 2 | 2 | 3 | 0 | 0 | 0 | 1 | 1,118,262 |
| 2 | 1 | 3 | 0 | 1 | 1 | 0 | 2,198,574* |
| 3 | 1 | 2 | 1 | 0 | 1 | 0 | 15,212,672* |
| 3 | 1 | 2 | 1 | 0 | 0 | 1 | 10,447,515* |
| 3 | 1 | 1 | 1 | 0 | 1 | 1 | 5,532,741* |
| 3 | 1 | 1 | 2 | 1 | 1 | 0 | 13,105,319* |
| 3 | 1 | 1 | 0 | 3 | 0 | 0 | 575,831* |

Voters: one leader a term, every leader holds what was committed, and no heartbeat commits anything else. Where marked,
also that from every state any majority plus one can elect a leader and become trusted.

| Voters | Campaigns | Entries | Crashes | Rollbacks | Recovery | States |
|--:|--:|--:|--:|--:|---|--:|
| 3 | 2 | 2 | 0 | 2 | | 2,518,387 |
| 5 | 1 | 1 | 0 | 2 | | 65,996 |
| 5 | 2 | 1 | 0 | 1 | | 804,579 |
| 5 | 0 | 1 | 5 | 0 | yes (execution 4) | 134,603 |
| 3 | 1 | 1 | 2 | 1 | yes | 77,186 |
| 3 | 2 | 2 | 1 | 2 | | 29,642,475* |
| 3 | 3 | 2 | 0 | 1 | | 6,673,370* |
| 5 | 1 | 2 | 0 | 2 | | 6,715,884* |
| 5 | 2 | 1 | 0 | 2 | | 3,249,655* |

\* Only with `--ignored`. Elections and campaigns are counted after the first.

[needless-stops](needless-stops.md) adds rules to both models, with their bounds. The table above counts states with those rules in place.

## Each rule is needed

Each row is a test. The search is breadth-first on one thread; states are those seen when it stopped.

| Rule switched off | What happens | Steps | States |
|---|---|--:|--:|
| `SuspectVotesCountLess` | A forgotten vote would be cast again (execution 3) | 5 | 5,841 |
| `OwnVoteIsSuspectToo` | A candidate would forget whom it voted for | 5 | 5,792 |
| `SuspectAcksCountLess` | A forgotten term would let an old leader commit (execution 3) | 6 | 25,104 |
| `VoteIsForAnIncarnation` | A leader would be voted into its own term again | 4 | 7,280 |
| `RepliesNameTheirRecipient` | Votes for an earlier incarnation would elect the next | 4 | 7,272 |
| `ProgressIsOfAnIncarnation` | A heartbeat would commit entries that are gone (execution 8) | 4 | 5,694 |
| `IncarnationsNeverRepeat` | An old registration would vouch for a new start | 7 | 97,264 |
| `TrustAwaitsTheCommit` | A deposed leader would vouch | 7 | 121,687 |
| `TrustAwaitsTheOwnLog` | A voter would be trusted with an empty log | 8 | 20,251 |
| `SuspectsStillVote` | A blackout would be for good | 5 | 5,394 |
| `ForgetfulWhileSuspect` | Two disks at once are too many | 5 | 24,119 |
| `VotesNeedAMuster` | A lingering rival adds up two rollbacks | 11 | 169,312 |

| Rule switched off | What happens | Steps | States |
|---|---|--:|--:|
| `EveryStartIsSuspect` | A restored disk would be elected (execution 1) | 6 | 44,724 |
| `RestartEndsTheEpoch` | A leader would begin its epoch twice | 3 | 4,932 |
| `FollowingAwaitsRegistration` | A restored broker would follow a deposed leader (execution 2) | 6 | 58,008 |
| `ProgressIsOfAnIncarnation` | Old acknowledgements would vouch for a restored disk | 10 | 142,306 |
| `AcksAwaitTheSync` | An acknowledged write would be missing from a report | 7 | 77,912 |
| `WatermarkAwaitsStamps` | A holder would be outranked for want of its stamp | 14 | 1,191,057 |
| `WatermarkAwaitsSuspects` | A suspect would report without the write | 10 | 173,434 |
| `WatermarkAwaitsProposed` | A member would be admitted behind the leader's back | 7 | 61,876 |
| `JoiningNeedsTheWatermark` | A member would join without this epoch's writes | 7 | 63,703 |
| `JoiningNeedsTheStamp` | A member would join without the last epoch's writes (execution 6) | 10 | 189,177 |
| `ProposalsNameTheVersion` | A proposal would land after it stopped counting | 10 | 141,583 |
| `ProposalsNameIncarnations` | A proposal would admit a restored disk | 10 | 137,663 |
| `RefusalIsFinal` | A copy of a refused proposal would land | 8 | 91,591 |
| `ElectionTakesTwoReports` | A restored disk would win alone | 6 | 39,687 |
| `ReportsAreOfTheEpoch` | An old report would lose (execution 7) | 7 | 362,639 |
| `ReportsAreOfAnIncarnation` | A restored disk would win on its old report | 9 | 113,347 |
| `ReportsRankByStamp` | A restored disk would win on its last record (execution 5) | 17 | 862,773 |
| `DamageEndsTheEpoch` | Old acknowledgements would vouch for a cut log | 13 | 105,897 |
| `CutAwaitsItsRecord` | A log would be cut after its admission | 10 | 75,275 |
| `CutClearsTheStamp` | A cut log would win on its stamp | 12 | 122,681 |
| `ForgetfulWhileSuspect` | Two disks at once are too many | 8 | 396,710 |

## How the models were kept small, and what went wrong

- Neither has a bag of messages: what a leader sent stays available for ever, and replies count at once. That this covers
  delay, loss, duplication and reordering is reasoning, given at the head of each model.
- The first replica model had 3,139,079 states for one damage and one election. Taking steps at once where waiting gains
  nothing, and stopping when the last leader is alone, left 162,436. The former includes syncing at once when no crash is
  left, so a report that leaves out unsynced writes is explored only in the rows with crashes.
- The first voter model let a leader commit after it had stepped down, and broke with every rule on. That trace could not
  happen with three voters, but its shape could with five, and is V5.
- With every rule on, a disk may roll back to anything it could have held, which needs no history in the state. With a
  replica rule off, that gave counter-examples using disks that never existed, so those runs keep each disk's real past.

## Not checked

Changes to the set of voters, snapshots, pre-vote, founding, moving a replica, retention, and producer state. The replicas'
liveness. The exchange that finds where two logs diverge and the sessions that carry it: the model takes their result as
given, and assumes that an acknowledgement from before a reset of progress is dropped. Of execution 8, only the false commit
is checked, not the missing resend. These are the simulator's to test.
