# full-store-is-never-emptied-after-a-restart

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of [the store's owner](../store-owner.md), before its release.

**How it showed.** In `full-store-is-never-emptied-after-a-restart` the store refused puts. After a restart, a deleted topic's objects stayed.

**The cause.** A run deleted nothing until it had put its cards.

**The fix.** A run whose roll call has failed only lists the cards. If they show that the store is its cluster's, it deletes.

**The tests.** The case.
