# most-brokers-keep-the-old-store

**Status:** fixed. **Kind:** A.

**Found by:** a review of the fix for [one-broker-keeps-the-old-store](one-broker-keeps-the-old-store.md).

**How it showed.** Two brokers of three upload to the old store. Once the URLs were corrected the status said Healthy, until a reader or the scrub came there.

**The cause.** Cards show that the running brokers share a store, and not that it is the one which the operator means to keep. Nothing that those two can see differs from a plain restart without the third.

**The fix.** A run that begins to lead looks for the partition's newest object, unless it has seen that being recorded. So the status names the lack at once, while the old store can still be copied again.

**The tests.** `stale-copy-of-the-store-is-called-healthy`.

**The cost.** One more listing for each such partition.

## The second fix

[The metadata records the store's URL](../timelines.md). Nothing is uploaded to a new store, and nothing calls it moved, until `shoal store claim` has found every recorded object there, and every live broker has it.
The tests are the case, which now obeys the claim, and `a_store_has_moved_only_once_every_broker_has_the_new_one_and_that_has_every_object`. [To remove the store on record all the same](store-on-record-is-removed-all-the-same.md) is a limit.
