# crowd-of-huge-writes-is-dropped

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** 32 of 100 writes of 8 MB with `acks=0` were lost, when each came at 4 MB a second.

**The cause.** A sender that was slow lost [its place](crowd-is-dropped-not-held-back.md), and was then read as its bytes came, uncounted, with no bound but eviction. And eviction chose by bytes and silence, which describes a connection that the broker itself holds back.

**The fix** (`node/src/scheduler/intake.rs`). All input is counted. A place is now the promise of memory for the rest of a request, whose length comes first.

- Places are given while what is read and promised is under 320 MiB. Up to 448 MiB, each tenant gets one for a request of up to 2 MiB and one for a larger, of half the rest at most.
- A client that pauses for half a second gives its promise back, and queues again when it goes on.
- One that sends under 16 KiB in 10 s is closed, but only while others wait, and only if such clients hold over 64 MiB or every place.
- Unread replies are evicted before any input.

To let only the oldest slow sender go on would need no lengths, but a crowd would then be read at the speed of one client.

**The tests.** The case of this name, and in `node/src/scheduler/tests/places.rs` `nor_is_any_of_a_crowd_that_sends_huge_writes_slowly` and the three after it.

**The cost.** A user who keeps trickling huge requests can hold its places for hours. Another user then sends one large request at a time, and one of over 14 MiB may have to wait. Amid a burst, consumers that leave more than about 90 MiB of replies unread between them may have to connect again.
