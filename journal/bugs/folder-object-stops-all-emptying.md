# folder-object-stops-all-emptying

**Status:** open, no time. **Kind:** E.

**What is left:** One object whose key ends with a slash keeps deleted topics' objects in the store, and causes 600 requests a second.

**Met:** in one fault.

**Test:** `folder-object-stops-all-emptying`.

**Found by:** an independent check of 0.3.0.

- `folder-object-stops-all-emptying`: One partition's folder in S3 has an empty object whose key ends with a slash, as copying tools make. Four tiered topics are deleted. On 0.3.0 it says: "3 deleted topics keep their objects, after 28852 requests in 30 s"

- **Cause.** `object_store` drops the slash from the listed key, so the deletion names another key and succeeds.
  `Work::Empty` in `tier/src/job.rs` then returns `Unfinished` for ever. `Upkeep::poll` always takes the first topic that is due.
- **Fix.** Go on behind the last key of each page. Let the topics take turns.
- **Elsewhere.** One object that cannot be deleted holds up all later topics in the same way.

No fix has been tried.
