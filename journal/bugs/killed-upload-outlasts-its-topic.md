# killed-upload-outlasts-its-topic

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that is killed amid an upload to a folder leaves a file of records that nothing removes.

**Met:** in one fault.

**Test:** `killed-upload-outlasts-its-topic`.

**Found by:** an independent check of 0.3.0.

- `killed-upload-outlasts-its-topic`: A leader is killed while it writes an object to a folder. The topic is then deleted. On 0.3.0 it says: "60 s after the topic's deletion the store has 419 of its records, in ['e3e3a3#1']"

- **Cause.** `LocalFileSystem` writes to `KEY#N` and renames it. Its listings hide those names, and it refuses to delete them. `crates/bucket` does nothing about them.
- **Fix.** For a folder, have sweeps and `Work::Empty` remove such files directly.
- **Elsewhere.** Backups to a folder.

No fix has been tried.
