# A copy that compaction overtakes

## The problem

A copy that is slow, or was away, meets a gap where a marker or a tombstone was. An aborted record then gets its producer's next commit, or a deleted key stays.

## Markers

| Option | |
|---|---|
| Copy only up to the last stable offset | A record and its marker still travel in different fetches, with any pause between. |
| Judge by `delete.retention.ms` | A restarted mirror does not know how long it was away, and the config may have changed. |
| **Ask the source for the transaction's records** | Both Kafka and Shoal purge a marker only after them. If one is left, the marker is still to come. If none is, an abort is right whatever the outcome was. |

The abort needs an offset. The first version looked for one only in the gaps of the piece at hand, and 19 of 500 seeds stopped for want of room.
It now reads ahead, and may take the place of a marker that ends nothing else. That left 10 of 5,000, before the last rule: none is needed if the producer's next marker aborts.
In those, several transactions have vanished, there is room for fewer aborts, and nothing tells which marker was purged. The copy then stops and says so. No seed gave a wrong outcome.
The test at first allowed ten such stops, a bound that was set after seeing them. It now shows of each, from the two logs alone, that there are fewer free offsets than aborts.

## Tombstones

Only a second reading shows that one was missed.

A backup can drop records, so it *sifts*: each value that the source no longer has leaves it. Copying afresh was the first plan, but the new copy is as slow, and needs a check of its own.
It is spared if less than `delete.retention.ms` has passed, as with the default it nearly always has.

A mirror cannot drop records. It compares the keys, and tells. Deleting the topic by itself would leave the standby without it, and take its groups' own commits along.
Tombstones could be made up and put in the gaps, but that takes a whole comparison before each gap is written. It goes on copying, since a stale key is less than all later records.

## A wrong guess

An abort is not right for [a committed tombstone](bugs/standby-aborts-a-committed-tombstone.md) that was purged. The seeds have no tombstones, and missed that.
