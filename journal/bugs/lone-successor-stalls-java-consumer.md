# lone-successor-stalls-java-consumer

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fix of [own-epoch-ends-too-late](own-epoch-ends-too-late.md).

**How it showed.** One broker of three was killed under load. A Java consumer that resumed then read nothing, for as long as that broker was down, from the partitions of two copies that it had led. `eaaf552` did not have this bug.

**The cause.** Java asks where its epoch ended before it fetches. Since [epoch-ends-too-early](epoch-ends-too-early.md), a leader that has committed nothing in its own epoch first confirms that it still leads.
It did so as for a latest offset, which a leader refuses while it is alone with an unacknowledged write.

**The fix.** Every end of an epoch that needs a confirmation now gets it by a renewal of the lease for reads, so it is answered wherever reads are.
`answers::so_does_a_successor_that_is_alone_of_the_epoch_before` and the case were seen to fail without that. It costs nothing more.
