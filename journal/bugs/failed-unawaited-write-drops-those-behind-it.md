# failed-unawaited-write-drops-those-behind-it

**Status:** open, no time. **Kind:** E.

**What is left:** If a write with `acks=0` fails, those behind it on its connection are dropped.

**Met:** in one fault.

**Test:** `failed-unawaited-write-drops-those-behind-it`.

**Found by:** an independent check of 0.3.0.

- `failed-unawaited-write-drops-those-behind-it`: P4. A client sends 101 writes with acks=0 at once. The first is for a topic that was deleted, and the others are sound. On 0.3.0 it says: "0 of the 100 sound writes are stored"

**Cause, and a fix to try:** `answer` in `api/src/data/produce.rs`. Read on, and close afterwards.

No fix has been tried.
