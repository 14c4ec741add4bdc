# one-broker-keeps-the-old-store

**Status:** open, no time. **Kind:** A.

**What is left:** After a move of the store, a broker with the old URL uploads there, and the status is Healthy.

**Met:** in one fault.

**Test:** `one-broker-keeps-the-old-store`.

**Found by:** an independent check of 0.3.0.

- `one-broker-keeps-the-old-store`: The store is moved as the guide says, but broker 1 is started with the old URL. Once all seems well, the URL is corrected, and the old store is removed. To notice the mistake is enough. On 0.3.0 it says: "the status said Healthy, and 100 of 200 acknowledged records are left"

- **Cause.** The copy and the original have the same marker (`tier/src/upkeep.rs`, `Place::find_marker`). Nothing shows that brokers share one store.
  The case `store-is-moved` renames the folder, and so misses this.
- **Fix.** Have each run write a small object, and upload only once other brokers have seen it. Or let a move end with a new marker.

No fix has been tried.
