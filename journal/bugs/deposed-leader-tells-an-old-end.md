# deposed-leader-tells-an-old-end

**Status:** open, no time. **Kind:** B.

**What is left:** A deposed leader tells an old end of the log, so a reader that stops there misses acknowledged records.

**Met:** in one fault.

**Test:** `deposed-leader-tells-an-old-end`.

**Found by:** an independent check of 0.3.0.

- `deposed-leader-tells-an-old-end`: A leader is paused behind a cut, and its successor acknowledges ten records. A reader then fetches at the old end. On 0.3.0 it says: "110 records are acknowledged, and the partition is said to end at 100"

**Cause:** A fetch at the end of a deposed leader's log gets no error and the old high watermark, with no read barrier. The successor may have acknowledged more. A reader that stops at the end (`kcat -e`, librdkafka's end of partition) then misses acknowledged records. It lasts until that leader hears, or finds itself cut off. P16, P117.

**A fix to try:** Followers already do it right. Let the leader too pass the barrier with `Claim::Absence`, and tell -1 until then.

No fix has been tried.
