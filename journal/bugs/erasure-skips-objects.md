# erasure-skips-objects

**Status:** open, no time. **Kind:** E.

**What is left:** Deleted records stay in their object until all its other records go, whatever the erasure deadline.

**Met:** in one fault.

**Test:** `erasure-skips-objects`.

**Found by:** an independent check of 0.3.0.

- `erasure-skips-objects`: DeleteRecords takes the first record of a tiered topic, which shares its object with others. On 0.3.0 it says: "after twice the deadline the record is in ['store']"

**Cause:** Records that DeleteRecords has removed stay in their object until the rest go, which without retention is never. P116 says "every file", and is not listed as broken.

**A fix to try:** Rewrite the cut object within the deadline. "Not built".

No fix has been tried.
