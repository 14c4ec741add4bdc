# old-broker-expires-while-the-alarm-says-that-nothing-does

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A new broker that had missed the lifting of a retention took over. Two of 0.3.0 returned, and all 100 records were deleted.

**The cause.** [The pause](forgotten-retention-destroys-records.md) is marked by the alarm's words, which 0.3.0 does not read.

**The fix.** No broker of 0.3.0 [shares a cluster with this release](../oldest-cluster-version.md). In 0.4.0 a new controller gave such brokers no read index, but an old controller answered anybody. That code is deleted.

**The tests.** `brokers-of-version-10-return-to-a-take-over`, which fails on 0.4.0. The case of this name and `old-controller-expires-while-the-alarm-says-that-nothing-does` hold beside brokers of the last release.

**The cost.** A cluster below version 11 needs a full stop, or an upgrade by way of 0.4.0.
