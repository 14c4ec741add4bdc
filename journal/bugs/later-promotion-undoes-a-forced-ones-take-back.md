# later-promotion-undoes-a-forced-ones-take-back

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A forced promotion took a group from 100 back to 0. A plain promotion of the other topics put it at 100 again.

**The cause.** A promotion copies the commits of topics that are promoted already, to finish one that was interrupted.

**The fix.** It leaves out those that were promoted by force, and all of them if any lacks records of the source.

**The tests.** The case.
