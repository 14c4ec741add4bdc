# whole-restore-after-one-topic-drops-access

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** After `restore --topics t` into a new cluster, a whole restore ended with 0, without users, ACLs, quotas or settings.

**The cause.** Any promoted topic made the cluster count as one whose rights are its own.

**The fix.** The cluster notes which topics were restored alone, and whether a whole restore has been. The first whole one adds what is lacking. Where it cannot tell, it restores the topics, says what it has left out, and ends with 1.

**The tests.** The case of this name.
