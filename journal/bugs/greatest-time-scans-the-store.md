# greatest-time-scans-the-store

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `greatest-time-scans-the-store` the record with the greatest timestamp is deleted, and the other 500 MB are only in the store. Asking for the greatest time failed for 90 s.

**The cause.** `Tier::max_timestamp` never falls, and the search took its next floor from local segments only. So it read every block.

**Why the case came to hold.** After [other changes to searches](greatest-time-names-a-record-with-another-time.md) the first try still failed. But the second found most blocks in the cache, and finished: 513 requests in all, for about 500 blocks.
The case asked only for some answer within 90 s.

**The fix.** The floor also comes from the objects' names.

**The tests.** The case, which now demands the right offset at the first try, with at most 30 requests.
