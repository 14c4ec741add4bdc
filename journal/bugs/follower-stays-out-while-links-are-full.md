# follower-stays-out-while-links-are-full

**Status:** fixed. **Kind:** E.

**Found by:** a script that was written for [catching up](catching-up-buries-live-writes.md). It was never released.

**How it showed.** A follower returned after 3 s, while 40 producers filled its leader's uplink. It was not in the ISR after 60 s.

**The causes** were four, each behind the last.

1. TCP gave its link the same share as the other follower's, which is just what it missed meanwhile.
2. At the log's end its link kept a queue of 1.5 s, since only the ISR's accounts held writes back.
3. It had 250 ms to join, although the other follower took 400. That one's answers had never been quicker, so they did not count as queued.
4. A leader proposed nothing unless some follower had answered within 100 ms.

**The fix** (`replication/src/link/arrears.rs`). While another link is full and the follower gains nothing, each byte that it misses counts twice against admission, until as much has been sent. That ends if it gets no more for it, and is then not tried for 8 s.
At the log's end, writes wait for its account for up to 4 s. It may take as long as the others take, and a proposal that only adds it needs nobody to be quicker than that.

**The tests.** `and_beside_more_than_the_link_can_carry`, `writes_make_room_only_where_that_helps`, and the case of this name. There it was back 12 to 17 s after its start, in three runs, and light writers waited 1.3 s at most.

**What failed.** Rounds that ignore the link's limit, and a window that allows for the usual wait, were not enough. Giving up after one poor period failed three of six sets of dice: the end of a transfer makes one.
At first its rounds ignored its account while it was given room. Light writers that needed it then waited for 7 s, which only real processes showed.

**The cost.** In such an overload, heavy writers got 30% less until the follower is back. If its own link is the limit, they get up to half less for 4 s in every 14.
