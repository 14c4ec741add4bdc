# Giving records up begins a generation

## The problem

Compaction drops a record because a later one has its key, and each copy does that in its own time. If the later record is then given up, one copy has the older value and another has a hole. Both pass for equal, so the key changes with the leader.
It showed on real processes [after a forced leader](bugs/cut-copy-keeps-its-holes.md) and [after a skip](bugs/given-up-record-returns.md). For the second, three Healthy brokers served `last`, `last`, and `k:older, last`.

Three guesses at which copies had holes made those start over: be set aside whole, and fetched anew. That took room for a second copy of the log, emptied a copy before anybody had read the leader's, missed two kinds of holes, and did nothing for skips.

## The options

| Option | Outcome |
|---|---|
| More guesses | Each of two independent checks had found a kind of hole that they missed, or a copy that they emptied in vain. |
| Every copy takes the union of all | Not built. A key that readers had seen without a value would get one whenever an old disk returned. |
| A count of overrides and skips in the metadata, which each log notes | The first plan. The model broke it in 8 steps: a leader takes the new number and dies, its successor takes the same, and they have other holes. It would also miss a take-over, and copy logs whose lost end had replaced nothing. |
| Fill a skip at once, and replace the followers afterwards | Broken in 7 steps: until then a trusted follower would serve something else. |
| **Each log notes its basis, and a leader names its generation** | Chosen. It needs nothing new in the metadata, and does not ask why records were lost. |

## The rules

A log's *basis* is the last record that may have replaced any of its own, by offset and writer. A pass raises it, and so does taking batches or patches from a log with a later one. Half a copy thus has a basis beyond its end.

1. A follower is outdated if the leader's history lacks its basis, or if it is of another generation.
2. A leader begins a generation if it lacks its own basis, if it is outdated, if the skips have changed, or if a copy of another generation has mended it.
3. An outdated follower fetches the leader's batches up to the later of the two bases. Nobody vouches for it meanwhile, and it is not compacted.
4. A skip is filled only once every follower that counts is of the new generation.

So a forced leader whose own log is whole begins no generation, and only copies that were compacted by the lost records are replaced. Copies that were never compacted have nothing to fetch.

`crates/model/src/generations.rs` has one key, up to three records and three copies. In every state each in-sync copy would serve the leader's value, and none is outdated until something is given up. That held in 372,442 states with two overrides,
144,622 with a skip and a failover, and 723,086 for a pair with all of those and a mend. Each of nine rules breaks it in 7 to 14 steps when it is left out. The model has no crashes and no tombstones, which are left to the simulator and the store's tests.

## Replacing a segment

Mending could not be used, though that had been the plan. It fills a range within one segment, whereas the leader may have records in the gaps between ours, and a hundred times as many.

- The leader's batches go to new files. Those of ours that it lacks go to a file that is set aside, and the old segment stays until a checkpoint names the new.
- No deleted key may come back, even in a log that is half replaced. So a segment waits for the next if ours has purged further than the leader has compacted, and all begins again if the leader purges a tombstone whose value we have already taken.
- A copy that is not trusted loses its stamp if readers may have seen the leader's holes. Otherwise it could win an election against that leader, by one uncommitted batch.
- A damaged leader asks an outdated follower last. It takes such a patch only in place of bytes that are wrong, and keeps those. A disk that merely refuses to read may hold the only older values.

## What it costs

- A few bytes in each session's opening, and one message with each piece of a compacted log that is copied. Nothing on the path of a write.
- After a skip in a compacted partition, every follower copies the compacted part again, and readers wait at the damage until the in-sync ones have. After a forced leader, writes wait for an outdated copy if they need it, as they did before.
- Old values that the leader has rightly compacted away are set aside too, since nobody can tell them from holes. There is at most one file for each segment.
- A crash, or a leader of another generation, makes a replacement begin again. Its speed was not measured. It takes one patch of about a megabyte for each review of 25 ms, at best.

## Limits

If the only copy of a generation is lost before another is made, its successor has other holes, and a key may change once more. That takes a second override, or damage, and no disk then has what readers saw.

A folder of format 8 has no basis, and gets the one that its own records show. For half a copy that is too early, until its leader has sent it another piece.

## Wrong guesses

- The first build set aside batches that the leader had, since a scan begins a little before the offset that it is given. The test of room showed it.
- We thought that skips worked in compacted partitions, but no seed had ever made one. The new seeds found two old stalls at once: [one](bugs/skip-never-fills.md) and [the other](bugs/unfitting-patches-raise-no-alarm.md).

## The tests

No seed had compacted a partition that lost records, and a waiver ended every check of it. One seed in forty now does nothing else (`sim/src/chaos/holes.rs`), and demands that all trusted copies give each key the same value.
All seeds demand that no generation begins unless something was given up.

Both expected failures hold. `but_not_before_its_leader_has_been_read` also demands now that both copies end up whole. `a_compacted_copy_that_loses_its_end_…` demands no unconfirmed file, where it demanded one.
`a_batch_that_compaction_has_thinned_counts_as_a_gap` asked a guess that is gone, and now asks for the basis that an old folder gets.
