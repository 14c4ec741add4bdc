# real-stores-differ

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0, which compared `crates/bucket` with the clouds' documents, and ran brokers against a mock. No real cloud was used, then or for the fix.

| How it showed | The fix |
|---|---|
| Azure's answer to a batch of deletions had a 404 with an unknown Content-ID, and the broker aborted inside `object_store` 0.14.3. A deletion without a part passed for done. | The answer must have exactly one part for each deletion before the library sees it. |
| No listing sent a limit, so asking for one name fetched up to 1,000, or 5,000 on Azure. | The first page asks for one more than is wanted, since Azure counts the key at which it begins. |
| A folder's listing passed over a file whose `stat` failed. On NFS an error then passed for absence. | Our own listing fails. It also looks only at the files that it returns. |
| A stalled put of 32 MiB waited 148 s. | A request fails after 25 s in which no byte has moved. |

**Options for the stall.** The library's `read_timeout` runs from the request's start, so it would end a slow upload that is well. The kernel's `TCP_USER_TIMEOUT` misses a server that takes every byte and
then says nothing. An upload in parts leaves records behind when it fails, which erasure would have to find. The library's connector hides how far a body has gone, so `transport.rs` builds its own
client. The cost is that the library's variables for tuning HTTP, such as `AWS_POOL_IDLE_TIMEOUT`, do nothing. None was documented. Those for proxies and certificates still work.

**Options for Azure.** The library has no switch for single deletions there, as it has for S3. A patched copy of it would have to be kept up. Catching the panic is impossible, since a release aborts.

**The tests.** `azure_must_answer_each_deletion_of_a_batch_once`, `a_listing_asks_for_no_more_than_it_needs`, `a_file_that_cannot_be_looked_at_does_not_pass_for_absent` and `a_large_put_that_stalls_fails_for_want_of_progress`.
