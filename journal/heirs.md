# Heirs: restarts that cast no doubt

Five bugs had one root. A restarted voter may have an old disk, so it counted only towards a majority plus one, or under [anchors](needless-stops.md). Anchors
take two commits to set, and they rule out the voter that is away. Each bug was a restart that came before them, or a voter that came back after them.

## What no rule can do

Call the voters A, B and C, where C is silent. We would like both of these:

1. If A fails and C returns, B and C go on. Neither has restarted, so the fourth promise demands it.
2. If B restarts, A and B go on.

Let A be cut off and C return, so that by the first B and C decide something. Then cut C off again, put B's disk back, and let it reach A. A and B now see just what they
would had B been down all the while, so by the second they go on, and the decision is lost. Unless B can tell that its disk was put back, one of the two must go. The requirements say which: where only
restarted voters are left and too few can vouch for them, the cluster waits.

## What tells

Something that is not put back with the disk.

| Option | |
|---|---|
| A lease: B decides nothing without A for some seconds, and A believes a B that is back sooner | Safety would depend on clocks. |
| A believes B if their connection ended in order | Anything on the path can end a connection. |
| The file's inode and times | A snapshot keeps them. They can cast doubt, [and now do](bugs/metadata-goes-back.md), but cannot lift it. |
| **The machine's memory** | Chosen. It covers crashes and stops of the process, and no reboot. |

After each sync of its metadata log, and before it promises anything, a voter writes its term, its vote and the end of its log to a small file in `/dev/shm`, the *memo*. A run that finds all of that on its disk
is an *heir* of the run that wrote it, and counts in full at once. Any other run is a suspect as before, so having no memo is always safe. A file that others could write, or that is not in memory, is not used.

A memo knows only of its own machine. The broker may have run elsewhere since, from a copy. But that run was trusted only after its registration had committed, so whoever counts an heir first looks
for such an entry in its own log, to the very end.

## The model

A voter may leave a machine, go on elsewhere as a suspect that registers early, late or never, and return at any time.

| Voters | Moves | Campaigns | Also | States |
|--:|--:|--:|---|--:|
| 3 | 1 | 1 | | 128,814 |
| 3 | 2 | 0 | Any bare majority of heirs recovers | 2,747 |
| 3 | 1 | 2 | | 2,159,616* |
| 3 | 2 | 1 | | 5,502,794* |
| 3 | 1 | 1 | Two anchors / one | 4,933,237 / 6,308,446* |
| 5 | 1 | 1 | | 4,851,365* |
| 3 | 1 | 1 | A rollback | 2,121,000* |

\* Only with `--ignored`. All but the last were counted before the assumption below was extended to heirs.

It breaks without each of the three rules: comparing the memo with the disk, looking the heir up, and looking to the end of the log. It also found that a return to an old machine and a later rollback can add up for
a candidate that lingers, as two rollbacks can under anchors ([lingering-candidate](bugs/lingering-candidate.md)). It has a fixed set of voters, and no heir of an heir. The quorum's random runs have both, with and without memos.

## What an independent check found

On real processes, twelve quick kills beside a silent voter held, and it found nothing unsafe. But a voter that was restarted five times with no quorum in reach was no heir any more, since a memo names only four runs. Now the last of them makes way.
`a_voter_stays_an_heir_however_often_it_is_restarted_alone` failed before. A voter is still a suspect if a run that made way had registered, or if it crashes within one sync of being trusted for the first time after a reboot.

## What it costs

- A file of 512 bytes in `/dev/shm` for each data folder, which stays until the next reboot. One more sync after a voter is trusted, and one when a voter first registers.
- A container gets this only if its `/dev/shm` outlives the restart.
- While an heir is not yet trusted, those who count it apply each new entry twice.
- A snapshot of a machine with its memory brings back the memo too. The run that was reverted discards it when it exits, which it does at the next ping of a witness that remembers it. If it is killed
  before that, its heir counts until it has registered. Before, only the reverted run itself did. Any other exit with an error discards the memo as well.
- Messages and the log's steps have gained fields at their ends. Older ones are read as they were, and older brokers skip the new fields.
