# one-broker-keeps-the-old-store

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

In `one-broker-keeps-the-old-store` the store is copied, and one broker starts with the old URL. It uploaded there, all replicas trimmed, and the status said Healthy. 100 of 200 records went with the old store.

**Cause.** A copy of a store has its marker, and nothing showed that the brokers shared one.

**Fix.** From cluster version 11 a run uploads only once it has found [cards](../store-owner.md) that other brokers have written for it. While any broker lacks them, none uploads or deletes, and the status says why.

**The case** used to accept any Degraded status, although replicas had trimmed. It now always corrects the URL and removes the old store, and demands the alarm, the uploads, all 200 records and a healthy end.

The script `a_new_copy_begins_at_the_local_start_and_nobody_asks_the_store` allowed one job for a start. It now counts the four or five jobs for cards apart, and still allows only one other. It then watches a minute longer, in which the broker leads again and surveys the store once.

**Cost.** One broker with a copy of the store stops the uploads of all, until it is corrected or stopped.
