# standby-of-version-10-tears-a-transaction-in-silence

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** A source of 0.3.0 committed in two topics while one marker waited for a dead follower. After a forced promotion, a standby of cluster version 10 had half of the transaction, and said nothing.

**The cause.** A commit of which the source cannot tell was written after 10 s, with a doubt noted. Version 10 keeps no notes.

**The fix.** Where no note is kept, the commit goes on waiting, and the mirror says why.

**The tests.** The case.

**The cost.** With such a source and such a target, a producer's open transaction holds up its previous commit and all behind it in that partition. `--once` then fails after 45 s. Raising the target's version ends that.
