# verify-passes-a-group-that-went-back-to-the-source

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A group tried the new cluster, committed 20 there, and went on to 100 at the source. `verify` said that both sides are equal, and after the promotion the group got 80 records again.

**The cause.** `verify` passed over every commit that a group had made here itself.

**The fix.** While a topic is mirrored, such a commit is a difference if the source's lies beyond it. `verify` names the group and the way out. The mirror and a promotion still leave a group's own commits alone, as the guide says.

**The tests.** The case.

**The cost.** A group that was sent back here on purpose fails `verify` until it has caught up, or is deleted at the source.
