# overtaken-mirror-must-be-made-again

**Status:** open, not reproduced. **Kind:** B.

**What is left:** A mirror that was away for longer than `delete.retention.ms` keeps deleted keys until its topic is copied again, and before cluster version 11 a forced promotion does not say so.

**Met:** in one fault.

**Found by:** reading, while [overtaken copies](../overtaken-copies.md) were fixed.

The mirror warns at any version, but only version 11 keeps its note. Nor is there one if the source is lost before the comparison ends.
`running-mirror-misses-a-tombstone-in-silence` shows the key that stays, and that version 11 tells. No test shows the silence.
