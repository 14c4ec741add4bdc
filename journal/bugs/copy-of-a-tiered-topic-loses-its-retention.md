# copy-of-a-tiered-topic-loses-its-retention

**Status:** fixed. **Kind:** A.

**Found by:** following the guides with two clusters, of which one had no object store.

A tiered topic that was mirrored or restored into a cluster without a store lost its `retention.ms` or `retention.bytes` along with the local ones. The preview said so, with a reason that made no sense. A topic that kept 30 days then kept 7.

The mirror takes the config that a refusal names for the refused one, and found `retention.ms` within `local.retention.ms`. It now compares whole words. `a_tiered_topic_is_copied_out_of_one_store_and_into_another` holds.
