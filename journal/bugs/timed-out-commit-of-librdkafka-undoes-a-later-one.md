# timed-out-commit-of-librdkafka-undoes-a-later-one

**Status:** open, tried. **Kind:** B.

**What is left:** A change of offsets that has timed out in librdkafka's admin client, whose socket stays open, can undo a later commit. Close that client after a time-out.

**Met:** in one fault.

**Test:** `timed-out-commit-of-librdkafka-undoes-a-later-one`.

**Found by:** an independent check of 0.3.0.

**How it showed.** A client's packets are lost for some seconds, so its change of an offset to 90 times out. Another client's commit of 10 is then confirmed, and the offset ends at 90.

**The cause.** The probe takes an open socket for a client that waits.

**What was tried.** An answer on which a client that waits asks again would tell the two apart. A proxy answered librdkafka 2.16's admin client with each error code from 1 to 127, with -1, and with a closed connection. It asked again on none.

So any refusal reaches the application. And the late request has the packets of an innocent one: an idle connection raises an offset that another has just set, as in `stock-admins-take-turns`, or lowers it, as in `reset-refused-in-a-well-cluster`.
Refusing those [was tried before](abandoned-commit.md), and was worse than the bug.
