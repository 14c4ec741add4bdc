# Early commits: one and a half round trips

**The problem.** A write is acknowledged once every in-sync replica has synced it, and then has synced that it is committed. A follower learnt the second from its leader, so a write took two round trips: 4 of the 5.9 ms
of a lone write between zones 2 ms apart. [One round with one sync](one-round.md) breaks promises. An independent check of 0.4.0 went through the designs for one record, and found one that keeps them all: every replica tells every other of its sync.

**The decision.** Both syncs stay, and the followers work out the commit for themselves.

| In sync | What a follower waits for before its second sync | Round trips |
|---|---|--:|
| 2 | Its own sync, and the leader's word that it has synced (`Delegated`). Both come at about the same moment. | 1 |
| 3 | Those, and the word of its *fellow*, the other follower (`FellowSynced`) | 1.5 |
| More; or one is joining, suspect or full; or a follower was lately slow | The leader's high watermark, as before | 2 |

The leader's side of the acknowledgement has not changed: it waits for every `Saved`. With three in sync it still sends its high watermark at once, so a write takes the quicker of the two ways, and no timer chooses.

## What could go wrong, and the rules

A follower can now know of a commit that its leader never hears of. An earlier note had called that the obstacle: "a follower would have to know every replica that its leader waits for, including one that is just joining".
It need not. The leader names who counts when it delegates, and afterwards takes everything that it has delegated to be committed.

| Rule | Without it | Shown by |
|---|---|---|
| The leader delegates only what it has synced; a follower commits, and tells its fellow of, only what it has | A crash and an old disk take back a commit | The model, three rules |
| A follower waits for its fellow | The fellow is elected without the record | The model, a script |
| Nothing is delegated while a replica is joining or suspect | It is admitted without the record | The model |
| A replica is vouched for only with all that was delegated | The same | The model, a script |
| A deposed leader makes way only for a log with all that was delegated | An old disk wins | The model |
| A word counts only in its pairing, which ends with either session | What the fellow's last run said speaks for its old disk | The model |
| A word names the receiver's session | A reverted leader gives out the same offset and pairing again | Reasoning only |
| A leader cuts no tail, for a full follower, that another may have committed | A false alarm, or a leader that takes itself for reverted | A script |
| An early commit goes to the WAL and the checkpoint, but readers see it only when the session ends. The leader learns of it as the next begins. | A consumer at a follower gets ahead of the leader's latest offset | Three scripts |

`shoal_model::replicas` has delegations and words that arrive however late or never, beside its elections, changes of the ISR, crashes, old disks and damage. It catches eight planted mistakes. It has no reverted machine and no full disk.

| Three replicas, one election and one write, with | States |
|---|--:|
| a rollback and a change of the ISR; the same with damage | 0.75; 0.87 million |
| a crash and a rollback; two elections and a change | 1.1; 1.5 million |
| a crash, a rollback and a new member*; three crashes* | 3.7; 1.7 million |
| two writes and two delegations, with two changes*; with a rollback* | 0.6; 9.9 million |
| two replicas, two writes, a rollback and three elections* | 15.3 million |

\* Only with `--ignored`.

## Options

These are by reasoning, unless they have a figure.

| Question | Chosen | Not chosen |
|---|---|---|
| Who says which replicas count | The leader, after its own sync | With each batch: more bytes, and the leader's sync needs a word anyway. |
| When a follower tells its fellow | At its own sync | Once it has the leader's word too, which would save a message. But a busy leader's word comes a turn later, which is all that there is to gain on a quick network. |
| How words are counted | By partition, once for each sync | By link, as [confirmations](progress-by-link.md) are. A follower would need its fellow's numbers, refusals and link, and several deciders would each need a count. |
| The leader's high watermark with three in sync | Always sent | Only after a timer. A cut between two followers would then cost each write 25 ms. |
| The same with two | Left to the next batch or review, since the delegation travels on the same link | At once: two more packets for each write. |
| What a follower's readers see | The leader's high watermark | The early commit. It is half a round trip sooner, but ListOffsets at the leader could then be behind what was read. |
| A replica that is joining | Two round trips meanwhile | A bar for each follower. It is more state, for the moments in which the controller answers. |

## Figures

FIGURES

## What went wrong

- **We expected no gain on a network of microseconds,** and had sketched three ways to measure a link's distance. But a hop also waits for the receiver's turn, and a light load gains a fifth. Distance is the wrong fact to choose by.
- **A link of 12 KB/s had no room for the words.** After its broker had been relieved of its leaders, the p99 was 13 ms where it had been 10.4, and `a_broker_that_stays_slow_in_any_way_is_routed_around` failed with every dice. A broker that is held down is now not paired.
- **The first rule for cutting a tail** took a full follower's end as the bound of all early commits. That is wrong for a suspect, which may have had more. The leader now remembers what each follower may have committed, until that opens a session and says.
- **Three of our scripts passed with their bug planted.** In two the controller had dropped the follower that the leader was meant to misjudge, and in one the leader learnt of the commit by another way.
