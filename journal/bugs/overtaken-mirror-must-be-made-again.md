# overtaken-mirror-must-be-made-again

**Status:** open, no time. **Kind:** B.

**What is left:** A mirror that was away for longer than `delete.retention.ms` keeps deleted keys until its topic is copied again, and before cluster version 11 a forced promotion cannot tell whether it has.

**Met:** in one fault.

**Test:** `overtaken-mirror-must-be-made-again`.

**Found by:** reading, while [overtaken copies](../overtaken-copies.md) were fixed.

The mirror warns at any version, but only version 11 keeps its note. `running-mirror-misses-a-tombstone-in-silence` shows the key that stays, and that version 11 tells.

**What was fixed.** There was no note either if the source was lost before the comparison had ended. The target now notes a doubt before it gets the batches behind a gap (`mirror/src/whole/unchecked.rs`), and the comparison removes that. `source-is-lost-before-a-gap-is-compared` failed before.

**How it showed.** A standby at version 10 kept the deleted key, and its forced promotion ended with 0. The case holds once the version is 11.

Before version 11, a forced promotion of compacted topics now says that it cannot know, and points to the mirror's warnings.

**What was weighed, and not built.** To end with 1 there would fail every such promotion of a sound standby. Gaps in the copy prove nothing, since its own compaction makes them too. Tombstones could be made up from a comparison, but one that is wrong deletes a live key.
