# config-value-forges-an-audit-line

**Status:** open, no time. **Kind:** D.

**What is left:** A config's value with a line break can forge a line of the audit log.

**Met:** under attack.

**Test:** `config-value-forges-an-audit-line`.

**Found by:** an independent check of 0.3.0.

- `config-value-forges-an-audit-line`: A user who may change one topic's configs gives one a value with a line break. On 0.3.0 it says: "the user's own line, or its escape code, is in: the log, shoal events, shoal topic settings"

- **Cause.** `in_words` in `controller/src/admin/configs.rs` does not quote. `Chronicle::handle_commit` logs the text as it is.
- **Fix.** Refuse control characters in values. Escape events wherever they are printed. The key for followers is alike.

No fix has been tried.
