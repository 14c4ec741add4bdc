# leader-of-two-copies-stalls-again-and-again

**Status:** partly fixed. **Kind:** C.

**What is left:** Where large packets are lost, small writes to two copies stand for about 4 s in each minute.

**Met:** in one fault.

**Test:** `a_copy_that_cannot_catch_up_never_holds_up_the_small_writes_on_its_link`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `leader-of-two-copies-stalls-again-and-again`, large packets did not reach the leader of two copies. Small writes stood ten times in 80 s, for 52 s.

**The cause.** That broker was behind in another topic. Each new link at once carried those large records, and hung.

**The fix.** Once two links in a row have hung on old records, the peer is sent none that writes can do without for 15 s, and then for 45 s at a time. The case holds, and so does
`lost_leaders::a_copy_that_cannot_catch_up_seldom_holds_up_the_small_writes_on_its_link`. A resignation would not help, since the other copy would lead over the same link.

**The cost.** Such a broker begins to catch up as much as 45 s after the network is mended.

**A fix to try:** Test large packets on a connection of their own before a rest ends.
