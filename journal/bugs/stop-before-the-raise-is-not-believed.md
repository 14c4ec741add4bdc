# stop-before-the-raise-is-not-believed

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A broker stopped cleanly, the version was raised to 11, and its folder was moved. Its single copy got no leader.

**The cause.** [The seal](last-count-of-frames-is-lost.md) was demanded by the cluster's version, and written by the folder's.

**The fix.** A folder of an earlier format goes by the metadata's record of its stop, as it did.

**The tests.** The case `stop-before-the-raise-is-not-believed`, which failed before.

**The cost.** None that a user meets.
