# follower-stays-out-while-links-are-full

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** A follower that is behind can stay out of sync while links are full.

**What is left:** While producers offer more than a leader's link can carry, a follower that has fallen behind can stay a few seconds behind. It joins once the overload ends. Set quotas.

**Met:** in overload.

**Test:** `and_beside_more_than_the_link_can_carry`.

**Found by:** a script that was written for [catching up](catching-up-buries-live-writes.md).

**How it shows.** A follower returns after 3 s, while 40 producers fill its leader's uplink. Transfers bring it to the end of the log again and again, and it is not in the ISR after 60 s.

**The cause.** The last stretch goes in rounds, on one connection, which TCP gives no more than the other follower's. Only followers in the ISR hold writes back, so it cannot gain.

With 0.5.0's admission and windows the script passes, so it is a cost of those fixes. We kept them, since that overload then had thousands of writes refused.

**What failed.** Rounds that ignore the link's limit while followers lose ground, and a time for joining that allows for the others' queue. Both were kept, and neither is enough. Nor is [a window that allows for how long writes usually wait](../returning-rack.md).

**A fix to try.** Let a follower that is nearly there hold writes back for a few seconds, as one in the ISR does.
