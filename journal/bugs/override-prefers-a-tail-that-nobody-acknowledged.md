# override-prefers-a-tail-that-nobody-acknowledged

**Status:** open, no time. **Kind:** A.

**What is left:** `shoal force-leader` can prefer a longer log that nobody acknowledged, and set acknowledged records aside.

**Met:** in rare faults.

**Test:** `override-prefers-a-tail-that-nobody-acknowledged`.

**Found by:** an independent check of 0.3.0.

- `override-prefers-a-tail-that-nobody-acknowledged`: P38, P73. One copy died with 1,000 unacknowledged records. Another is half rebuilt, with acknowledged ones, when the third is lost. A leader is forced. In the control the first has no such tail. On 0.3.0 it says: "it serves 1000 unacknowledged records, and the acknowledged ones are in ['.committed']"

**Cause, and a fix to try:** `overtaker` in `controller/src/recovery.rs`. Rank by the last record's epoch.

No fix has been tried.
