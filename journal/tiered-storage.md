# Old records live in an object store, whose listing is the index

## The problem

Thirty days at 10 MB a second needed 117 TB of disks against 26 TB in a bucket, and a broker with 32 TB would take two days to rebuild. The target has 40,000 partitions of 9 KB a second,
so a segment takes 33 hours to fill, and uploading closed segments as Kafka does would free nothing.

## Where the truth lives

| Option | Verdict |
|---|---|
| Each replica logs a pointer to the newest manifest, and the leader trims once the in-sync set has synced it | This was the first plan. It adds a second thing to replicate, which every session, restart and election must merge: a disk can roll back a pointer without losing a record, and then win an election. And when all copies are lost, so is the way to the objects. |
| The store decides, by conditional puts | A new leader could not tell its start without the store, and a rack's loss would cost 13,000 listings before any consumer could begin. |
| **A few numbers for each partition in the metadata** | Chosen. The controller fences deposed leaders as it does for everything else. Every later leader has the numbers, since its election follows them in the same log, so "every in-sync replica knows" needs no message. |

The price is a record for each upload and each expiry, which the controller gathers into at most 20 entries a second, and one for 40,000 partitions.
`Log::start` stays the local start. So trimming is the deletion that replication already had, with a cap, and no message between replicas changed. New copies begin at the local start because they always began at `start`.

## How an object is found

| Option | Verdict |
|---|---|
| A manifest object for each upload | Twice the puts, garbage of its own, and rolled-back metadata points at a manifest that has been deleted. |
| Each object ends with a skip list of earlier ones | One put and no garbage. But one missing object hides its neighbours, and a missing newest one stops all uploads. Every repair for that came down to listing the store. |
| **Names sort by end offset, and say what the object holds** | Chosen: the repair is the only mechanism. One listing finds any offset. Each name has the greatest timestamp and the bytes before it, so a look-up by time bisects, and retention by size needs only the oldest name. |

What a deposed leader or a lost answer leaves is then visible to readers, so the rule for choosing among objects carries the weight. It is the later upload, among those whose last record is of a reign that the log has.
Nothing is ever deleted for being superfluous.

## What the model found

`testing/model/src/tiers.rs` has ten rules, and a test shows that each is needed. With three offsets they hold in 1.5, 5.2, 7.1 and 32 million states: for elections, a missing object, two losses, and a rollback with a loss. CI runs the last three with two offsets.

- The first rule for fitting was "the log has the object's last record". After a rollback of the metadata and a loss that ended inside an object, that object fitted nowhere, the gap was taken for an old deletion, and the only copy was deleted.
  An object now counts as far as the log has its last reign, and a start never passes an offset that any object holds.
- The first model withdrew an upload that failed its check. A real store may refuse that deletion. With the garbled object left in place, the choice by epoch alone could pick it, so names also number a run's uploads, and all behind a failed one are sent again.
  The same change showed that an object which is found again after a rollback may never have been checked, and must free no further local copy.
- A replica can have deleted more than its leader when tiering is turned on. That looks exactly like missing objects, and `Tier::local_before` tells the two apart.
- Two cases are left, and the model excepts them by name. After a rollback *and* a loss, a log may be unable to tell that an object is of its history: the object is kept, and reported as missing.
  And if an upload is garbled just as an old deletion of its records arrives, the object is taken up and raises a false alarm, which DeleteRecords ends. To pass over it would mean deleting a corrupt only copy after a rollback. [Timelines have since narrowed that](bugs/other-false-alarms.md).
  That exception was first tied to a field that an election clears, and the model failed until it had a flag of its own.

## Time

A replica's records age by its own uptime, so that no wall clock can delete them early. An object outlives every replica. The metadata's age clock looked right, and is not: a broker that has just restarted reads it far lower than
one that has run for months, so an object stamped by the first would look months old to the second. Each tier has its own clock instead, which only its leader advances. Followers count along, so that a change of leader loses nothing.

## Turning it off

It was first allowed while no partition had objects on record. Reading the code again showed that an upload which was never recorded would be found again when tiering was next turned on, and bring back whatever had been deleted meanwhile.
Names could carry a metadata index to tell. Refusing removed a state from three files instead, and `remote.log.copy.disable` does what an operator wants of it.

## What the simulator found

A third of the seeds have a store, which fails, delays, loses answers, garbles uploads and loses objects amid their other faults.

- Seeds 628 and 1213: the metadata forgot a topic whose logs were wholly trimmed. Nothing was left to set aside, so no alarm was raised. Such a log now leaves an empty file.
- Seed 868: a replay of small objects ran at 90 records a second. An index never counted as read, so indexes filled the room for reading ahead, and the window was counted in bytes where the cost is in requests.
- Seed 412: an object was missing, so a garbled upload of the same offsets was read in its place. Testing that every 3 s kept its index in the cache, and the alarm outlasted the repair. Any bad object now drops the names.

Eleven planted bugs were each seen to be caught. Three marks that few seeds reach were taken out, and scripts hold those paths.

## Speed

[The guide](tiered-speed.md#the-figures-of-030) has the current figures. These first ones were from a busy machine.

- One request for a megabyte takes 30 ms, which is 33 MB a second. Reading ahead by twice what a reader has had, up to 32 MB, gave 608 MB a second even in a debug build, and 614 in a release. No other window was tried.
- Twelve consumers reached 52% of the store's 2,322 MB a second. The machine was short of processor time, and each byte also passed through a broker and a consumer. A broker also keeps at most 64 MB under way, where the bare clients had 128. Which of those binds is not known.
- Writers' p99 in ms, tiered and then in the cluster beside it: 132 and 320 before tiering, 159 and 132 with it, 251 and 338 with the store away, **1,540 and 545** in the 20 s after its return, and 128 and 180 in the replay.
  The backlog is uploaded as fast as 16 jobs can. The next things to try are a low priority for those threads, as the parsers have, and the pace that catching up follows.
- A replacement took 90 ms longer with a hundred times as much kept. The smaller topic had never been trimmed, so its new copies needed no restart. We did not check that this is the cause.

### The second attempt

Two of the three misses remained, for [a third](tiered-speed.md). The quiet machine gave one measurement, at `ada81a9d` after all changes, so what each gained by itself there is not known.

| Miss | What was tried | What came of it |
|---|---|---|
| Many readers | A cache of 256 MiB for 128, the next object's index read ahead, and finished readers no longer counted | On a busy machine 128, 256 and 512 MiB gave 561 and 640, 613 and 1,130, and 926 and 1,102 MB/s. On the quiet one the share is 33 to 45%, of a store that gave 4.8 GB/s. A GB costs a broker 0.49 s of its data thread and 0.78 s of others, so no thread is full. What binds was not found, nor why each round was slower than the last. |
| Uploading a backlog | A low priority for the threads | No help with cores to spare: p99 is 57 to 67 ms for 22, while 1.8 GB go in 6 s. The cause is not known. |
| Replacing a broker | Counting what the new broker writes | 81, 89 and 100 MB with 80 MB, 800 MB and 8 GB kept. Segments go whole, so a trimmed log keeps up to a quarter more. The times' ratio was 1.16 when quiet and 1.6 when busy. Nothing was changed. |

With uploading and trimming set apart on a busy machine, writers' median went from 55 to 64 ms while 1.4 GB were uploaded, and to 98 while they were trimmed. We blamed the file system's discards, and a direct test did not bear that out:
beside the removal of 800 MB, at once or spread out, the p99 of small syncs stayed at 6 to 7 ms. We then took it for a lack of cores, which the quiet run refutes. A pace for uploads would spread all of it. It was not built, since it slows the emptying of disks that are filling.

The measurement of writers now has three rounds in place of a second cluster, which shared the disk. It keeps 20 s locally, not 60, and its window after the store's return is 6 s, not 20.
That of 120,000 partitions was tried again twice on a machine at a load of 120 to 150, and both times ran out of time while it wrote its records.

## Azure and GCS

Each got a tiered topic of four objects, a read of those, two backups of which one was pruned, the topic's deletion and a restore. All ran on loopback, by hand.

- **Azurite 3.37** passed as it is, with `AZURE_STORAGE_ENDPOINT` and `AZURE_ALLOW_HTTP`.
- **fake-gcs-server 1.56** takes no plain PUT of the XML API, and sends no ETag. A relay of ten lines made up for both, so this shows less, and nothing of logging in. It also ignores `start-after`, and every upload after a
  partition's first then failed its check. A listing now passes over keys that were not asked for, and all passed.

## Not built

Reads of the store by followers; rewriting an object that DeleteRecords has cut; attaching the objects of a topic that the metadata has forgotten.
