# trimmed-standby-tells-a-wrong-end-of-the-sources-epoch

**Status:** open, no time. **Kind:** B.

**What is left:** A tiered copy that was promoted by force tells a wrong end of its source's epoch.

**Met:** in rare faults.

**Test:** `trimmed-standby-tells-a-wrong-end-of-the-sources-epoch`.

**Found by:** an independent check of 0.3.0.

- `trimmed-standby-tells-a-wrong-end-of-the-sources-epoch`: T6, P14. A standby is forced at offset 10, takes 100 records and moves them to the store. A consumer that had read to 50 at the source asks where its epoch ended. In the control the topic is not tiered. On 0.3.0 it says: "the source's epoch ended at 10, and is said to end at 110"

**Cause, and a fix to try:** `end_of_epoch` in `api/src/data/list_offsets.rs`. Use `kept_from`.

No fix has been tried.
