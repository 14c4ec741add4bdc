# The object store has an owner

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

That costs four puts for each start of a broker, and a few listings. An idle cluster asks nothing. Below cluster version 11 no card is written, but those that are there are heeded.

At first the deleted topics were looked at before the cards in each poll. A controller that got its last card then emptied nothing until something else woke it, which `deleted-topic-leaves-no-objects` showed.

## Wrong guesses

- That a card from the same machine id and address shows a recovery in place, which could so keep its store unasked. [A drill in containers](bugs/drill-in-containers-deletes-production-objects.md) has both.
- That deleting the cards could hand the store over. [A drill that still ran](bugs/drill-takes-the-store-from-a-real-recovery.md) took it first.
- That deleting should wait for a run's cards as uploading does. [A full store](bugs/full-store-is-never-emptied-after-a-restart.md) takes none. A run may now delete in a copy of the store, for the 12 s until it reports that. What it deletes is dead in either.
- That a lineage from before cluster version 11 needs no date. [A drill of the same backups](bugs/drill-of-older-backups-passes-for-the-owner.md) has the same one.

## What is left

A clone that starts by itself looks just like the original after a blackout with new addresses. Only the original could say otherwise, and it would have to poll the store to do so.
