# retry-with-another-header-is-stored-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** Sarama 1.45.2 runs its interceptors again for a retry. With one that adds a header, four killed leaders stored 10 to 13 records twice.

**The cause.** A batch with the last one's sequence and any difference in its records was taken for new.

**The fix.** If keys and values agree, the batch is [never stored again](../batch-table.md). It is a retry if it has its original's headers and only repeats their names. With other headers it gets UNKNOWN_SERVER_ERROR, since an acknowledgement would vouch for headers that no reader gets.

**The tests.** The case of this name, and `a_retry_may_repeat_its_headers_and_with_others_it_is_refused`.

**The cost.** A retry whose interceptor replaces a header fails, although its original is stored.
