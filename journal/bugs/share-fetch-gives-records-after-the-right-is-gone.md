# share-fetch-gives-records-after-the-right-is-gone

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** A record came half a second after the same broker had refused that user's Fetch. It breaks P86.

**The cause.** `Dispatcher::finish` does not ask again.

**The fix.** `Dispatcher::finish`, through which every record leaves, asks for Read on the group and on the topic. Records that are withheld count no delivery.

**The tests.** On real processes, `share-fetch-gives-records-after-the-right-is-gone`. The case failed without the fix.

**The cost.** Two looks at the ACLs for each partition with records.
