# promotion-trims-a-held-tiered-input

**Status:** open, not reproduced. **Kind:** A.

**What is left:** After a forced promotion, `retention.bytes` of a tiered topic applies at once to input that the standby had held for a group. Raise it before you promote.

**Met:** in rare faults.

**Found by:** reading, while [its sibling](promotion-expires-the-input-that-was-held.md) was fixed. No test shows this yet.

**Cause:** The tier counts its objects' bytes without regard for the date of the promotion.

**A fix to try:** Note the tier's count of bytes at the promotion, and count from there.
