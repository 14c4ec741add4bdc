# What a copy may claim

An independent check of 0.5.0 found eleven ways in which a mirror, a promotion or a backup lost records and said that all was well. They had one cause: something that was *absent* was taken for proof. A topic that a cut lacked was taken for young, a config or a commit that the source lacked for withdrawn, a topic without a copy for one that wants a copy, and an object that no manifest named for unneeded.

Now each claim rests on something that was seen. `cuts::judge` is the one place that vouches for a mirrored copy, and promotions, statuses, backups of standbys and standbys of standbys all ask it.

## A topic without a cut

| Option | Outcome |
|---|---|
| Object to every copy without a cut | Right, but each new topic would then stop a standby's backups and its own standby, and a disaster in that second would rewind every group. |
| Ask for the name, and take UNKNOWN_TOPIC for proof | The mirror does not know the name until the topic shows. |
| Ask for a random name, to learn whether the user sees everything | It misses a denial that is lifted, and proves nothing for a user with rights by prefix. |
| Vouch once the copy has the ends of its first look | That covers plain records, but neither markers nor commits. |
| **A list that lacks the topic, under ACLs that stayed the same** | Chosen. The mirror reads both in each plan anyway. |

The ACLs are read after each list, so it takes three readings: a grant may come between a list and the reading that follows it. The proof is kept for one copy only. A second copy of the same topic follows cuts that named the first.

That alone left no proof for a topic that is made while no mirror runs, and `remade-topic-keeps-the-doubt-of-another` failed. So the target also notes the terms whose source had no ACLs. Their cuts lack only what is younger or was promoted, and the latter is remembered. With ACLs, the next mirror may be another user.

I first thought that the proof was needed only in the verdict. When the simulator got hidden and drilled topics, 2 of 1,500 seeds tore a transaction: the cut itself counts a late topic from offset 0, and has none of its commits. Now a late topic without proof voids the cut, which 144 of 2,000 seeds reach. An earlier try voided it only if the topic had commits, which those seeds refute.

## A source that has lost something

| Option | Outcome |
|---|---|
| No cut while an alarm is open | One unread alarm would stop the standby's transactions and its moved groups. |
| Hold configs and deletions at any alarm | One bad sector would keep a revocation from the standby. |
| **Cuts go on with their old time, and what is held depends on the alarm** | Chosen. Any alarm holds the deletion of commits. Only lost decisions hold configs, rights, starts and compaction. |

The alarm is read after what it guards, since a recovery raises it in the same decision.

## A standby that has lost something

A flaw would not do for a forced leader: the mirror's audit clears flaws, and compares only compacted keys. The mark of a deleted copy lasts until the next cut, which is what is wanted, but only if that cut looks at the logs anew. So the override ends the term too.

## What was promoted

To copy nothing that is closed at the source needs no state, but a closed topic may rightly be copied to a third cluster. To take a name in `--topics` for a request would bring the topic back with each restart of the mirror. So the target remembers the deletion, and `reopen` is the request.

## The same mistake, five more times

A second check found more claims that rested on something absent.

| What was absent | It passed for | What is demanded now |
|---|---|---|
| A change of the ACLs | [the same rights](bugs/new-super-user-takes-old-topics-for-new.md) | One connection sees the topic appear. |
| A folder's identity | [the same folder](bugs/clone-of-the-last-release-deletes-production-objects.md) | A whole identity, on both sides |
| A difference in size | [a sound copy](bugs/claim-accepts-a-garbled-copy.md) | Every object is read. |
| A commit, under an alarm | [its deletion](bugs/backup-prunes-the-commits-that-its-cluster-has-lost.md) | The operator's acknowledgement |
| A copy that is still mirrored | [a takeover](bugs/deleted-topic-comes-back-after-a-takeover.md), and its return for a drill | A record, made with the seal |

The model's check had excused every topic that was ever hidden or promoted alone, at either standby. It now excuses one only if that lasted until the time of the cut, and only at that site and behind it.

## Pruning

A grace period for objects would rest on a clock, and a paused backup outlasts any. A claim needs none: each side writes before it reads. The claim of a killed backup goes by its number, as its objects always did.
