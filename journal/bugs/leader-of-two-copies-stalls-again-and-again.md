# leader-of-two-copies-stalls-again-and-again

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `leader-of-two-copies-stalls-again-and-again`, large packets did not reach the leader of two copies. Small writes stood ten times in 80 s, for 52 s.

**The cause.** That broker was behind in another topic. Each new link at once carried those large records, and hung.

**The fix.** Once two links in a row have hung on old records, the peer rests: it is sent none that writes can do without. From cluster version 11, 16 KiB go over a connection of their own before a rest ends, and if they do not arrive it lasts another 15 s.
If that connection cannot be opened, the rest ends, since the link may work without it.

**What failed.** Rests alone, of 15 and then 45 s, left a stall of 4 s in each minute. A resignation would not help, since the other copy would lead over the same link.

**The tests.** The case, and `lost_leaders::a_copy_that_cannot_catch_up_never_holds_up_the_small_writes_on_its_link`.

**The cost.** The first two links still hang, for 4 s each. Such a broker begins to catch up as much as 20 s after the network is mended.
