# deleted-topic-stops-a-group-after-the-move

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** A planned promotion leaves the copy of a deleted topic mirrored, which stops groups that match it and the next standby's cuts. A group read nothing, even of promoted topics. It broke M2, N81, Q33.

**The cause.** A planned promotion left out the copies whose topics were gone from the source. They stayed mirrored, and got no cut again.

**The fix.** It promotes those too, as a forced one does, and warns of any that was behind when its topic went. To run it again mends a cluster that 0.5.0 has left so.

**The tests.** The case, and `deleted-topic-stops-the-next-standbys-clock`.

**The cost.** None.
