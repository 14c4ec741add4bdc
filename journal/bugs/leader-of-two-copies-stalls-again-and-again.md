# leader-of-two-copies-stalls-again-and-again

**Status:** open, no time. **Kind:** C.

**What is left:** Where large packets are lost, the leader of two copies stays, and writes stand most of the time.

**Met:** in one fault.

**Test:** `leader-of-two-copies-stalls-again-and-again`.

**Found by:** an independent check of 0.3.0.

- `leader-of-two-copies-stalls-again-and-again`: P30, P31. Large packets of its peers do not reach a leader of two copies. Another topic gets large writes. From 20 s on, small writes must flow. On 0.3.0 it says: "it still leads after 100 s; in the last 80 s, writes stood 10 times, for 52 s"

**Cause, and a fix to try:** Repeated hangs of a link lead to no resignation. Count them.

No fix has been tried.
