# starred-deny-of-a-file-denies-nothing

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** A file's deny with a star denies nothing.

**What is left:** In a file for `shoal apply`, a topic such as `invoices*` is a literal name, so its deny denies nothing. Write `prefixed = true`.

**Met:** in one fault.

**Test:** `starred-deny-of-a-file-denies-nothing`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The working deny was replaced, the user read the topic, and `acl list` looked as before. It breaks Q49.

**The cause,** by reading. `acl deny` takes the star for a prefix, and a file does not.

**A fix to try.** Refuse names that no topic can have.
