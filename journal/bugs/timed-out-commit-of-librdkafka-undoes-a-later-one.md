# timed-out-commit-of-librdkafka-undoes-a-later-one

**Status:** open, no time. **Kind:** B.

**What is left:** A commit that has timed out in librdkafka, whose socket stays open, can undo a later one.

**Met:** in one fault.

**Test:** `timed-out-commit-of-librdkafka-undoes-a-later-one`.

**Found by:** an independent check of 0.3.0.

- `timed-out-commit-of-librdkafka-undoes-a-later-one`: P55, P16. A client's packets are lost for some seconds, so its change of an offset to 90 times out. It stays connected. Another client's commit of 10 is then confirmed. In the control the first has ended by then. On 0.3.0 it says: "10 was the last commit to be confirmed, and the offset is 90"

**Cause, and a fix to try:** `probe_for_offsets` in `api/src/fence.rs`. Refuse it to clients that retry.

No fix has been tried.
