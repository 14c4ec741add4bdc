# held-back-unawaited-writes-are-dropped

**Status:** fixed. **Kind:** E.

**Found by:** reading the fix of [dismissed-producer-never-hears-of-the-new-leader](dismissed-producer-never-hears-of-the-new-leader.md).

**How it showed.** Under a quota of 10 kB/s, 100 writes of 1 kB with `acks=0` followed one to a topic that does not exist. 18 were stored.

**The cause.** One act, the close, both told the client and threw away what it had sent. It could only be early or late.

**The fix.** The two are apart. The broker shuts its sending half at once, which a client that reads takes for a hang-up, and it reads on for as long as that takes.
If another write fails a second or more later, the client may be one that never reads, so the receiving half is shut too. Linux then keeps what has arrived, and answers any more with a reset. No timer is left.

**The tests.** The case of this name, and `a_dismissed_client_hears_of_it_at_once_and_its_writes_that_are_held_back_still_go_in`.

**The cost.** The old connection lasts until its writes are in, and those on the client's new one may overtake them. If writes keep failing, what has yet to leave the client's machine is lost, as after any hang-up.
