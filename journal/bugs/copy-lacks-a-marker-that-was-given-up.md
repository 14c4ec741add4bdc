# copy-lacks-a-marker-that-was-given-up

**Status:** fixed. **Kind:** B.

**Found by:** reading the code, when replicas were taught to keep such an outcome.

If an operator gave up damaged records with `unclean.record.skip.enable`, and a transaction's marker was among them, a mirror or a backup that was made afterwards gave that transaction the outcome of its producer's next one, or aborted it. Replicas tell each other which transactions were aborted, but a copy is made by Fetch, and learns that from the markers alone.

**The fix.** The source serves a placeholder for records that were given up: an empty batch without producer or time. A copy now stops before one if it has an open transaction, and names the offsets and the ways out. It asks its sink each time, after all earlier batches are stored, so neither a restart nor a skip that is made while it follows gets past the check. A cluster answers with its last stable offset, and a backup keeps its open transactions in the manifest. `a_copy_stops_where_a_marker_may_have_been_given_up_until_the_source_deletes_that` holds.

A first guess was that every fetch gets the placeholder. A test showed that Fetch leaves out an empty batch if another follows. The mirror now puts its tag on its fetches, and only those get every placeholder.

Compaction dropped placeholders, and left a gap like any other. It now keeps them in a partition that has a skip: `the_placeholder_of_records_that_were_given_up_stays`.

Once the source had deleted the records, a mirror at first raised its start only after its next write, so a later marker could still end the transaction. And if its producer never wrote again, it held readers up for good.
Both also happened when retention overtook a mirror. The mirror now first deletes all that the copy has, and then puts an abort marker for each open transaction into the gap. The case of this name shows it on real processes.

**What it costs.** The copy also stops if the marker comes after the skip and is sound. A gap may have fewer offsets than the copy has open transactions. The others then hold readers up until their producers' next markers, or the promotion.

**What was not built.** The source could serve a marker in the place of the lost one. But it keeps nothing of commits, and a gap of one offset has room for one batch.
