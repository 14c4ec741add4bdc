# costly-start

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, by reading.

Found by reading: [colliding producer ids](colliding-producer-ids.md) and [large keys](compaction-of-large-keys.md) are stored, so every start would pay for them again.

A start builds the same table, and runs the same compaction, as a running broker does, so both fixes hold for it. No restart after those attacks was timed.
