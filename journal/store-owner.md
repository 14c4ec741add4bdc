# The object store has an owner

[Timelines](timelines.md) have replaced the deeds and the pulse. Cards now show only that brokers share a store.

## The problem

A marker told the cluster's store from any other. But a marker is copied with the store, and its name with the cluster's folders. So [a drill deleted production's objects](bugs/drill-deletes-production-objects.md),
and [one broker uploaded to a store that had been left](bugs/one-broker-keeps-the-old-store.md).

## The options

Only the last was built, so the others have no numbers.

| Option | Against it |
|---|---|
| A new marker whenever a broker starts | The broker with the wrong URL may be first, and then its store is the right one. Metadata that goes back knows an old marker, so every recovery needs an operator. |
| The owner is a set of addresses | Machines that return from a blackout with new addresses would need an operator. |
| The owner is a set of disks | A cluster that is moved would need one too. |
| Cards, in `tier/src/owner.rs` | A cloned volume has the original's lineage, and passes for it. |

## Cards

The three live brokers with the lowest ids write a card for every live run, and each run writes its own. A card's name has the run, its author and the cluster's lineage,
which changes with each take-over and each adoption of backups. A store is a cluster's own if it has a card of this lineage, or a *deed* in which an operator names it. One without cards belongs to a cluster that has not branched. A run is new at each start, so no copy of the store has its cards.

That costs four puts for each start of a broker, and a few listings. Below cluster version 11 no card is written, but those that are there are heeded.

At first the deleted topics were looked at before the cards in each poll. A controller that got its last card then emptied nothing until something else woke it, which `deleted-topic-leaves-no-objects` showed.

## Wrong guesses

- That a card from the same machine id and address shows a recovery in place, which could so keep its store unasked. [A drill in containers](bugs/drill-in-containers-deletes-production-objects.md) has both.
- That deleting the cards could hand the store over. [A drill that still ran](bugs/drill-takes-the-store-from-a-real-recovery.md) took it first.
- That deleting should wait for a run's cards as uploading does. [A full store](bugs/full-store-is-never-emptied-after-a-restart.md) takes none. A run may now delete in a copy of the store, for the 12 s until it reports that. What it deletes is dead in either.
- That a lineage from before cluster version 11 needs no date. [A drill of the same backups](bugs/drill-of-older-backups-passes-for-the-owner.md) has the same one.

- That a store without cards belongs to any cluster whose lineage has no date. A drill of a cluster below version 11 then deleted there. Now only one that has never branched gets it unasked, unless it has no records and the branching was dated. The others go on uploading until the raise.

## The pulse

A clone that starts by itself looks just like the original after a blackout with new addresses. Only the original can say otherwise. Only the last of these was built.

| Option | Against it |
|---|---|
| `--moved`, or new addresses, need a deed | A move and a blackout of pods would need an operator, and a clone in containers has the same addresses. |
| A card of a run that the metadata never knew shows a fork | An original that has not restarted since the snapshot leaves none. Metadata that goes back would need an operator. |
| A new run puts a claim, which the owner polls for and refuses | The same polling, and a broker that is cut off would refuse its own cluster. |
| The owner keeps overwriting one object (`tier/src/pulse.rs`) | An idle cluster makes three gets and three puts every 8 s, 32,400 of each a day. |

Only deleting waits for it. Uploads that waited would stand for 15 s after every blackout, and a clone's uploads harm no record: they are of its own reigns, and the original sets them aside with an alarm. Making them wait was tried, and [undone](bugs/cut-off-broker-stops-all-uploads.md).
A clone that has met its original takes a lineage of its own, so a later outage of the original does not hand it the store.

At first a failed beat was reported like any other job. In an outage every broker then reported in its turn, although no record waited, which `a_store_that_is_away_or_wrong_or_garbles_costs_only_cold_reads_and_room` showed.

The simulator's operator used to answer any broker that had lost the store with a deed. It now does so only after a take-over or an adoption, and in any other story such a report fails the seed.
