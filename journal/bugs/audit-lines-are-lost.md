# audit-lines-are-lost

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A broker with `--log warn` wrote no line about the deletion of a topic.

**Cause.** Audit lines were ordinary ones: filtered by level, and dropped if 1,024 waited.

**Fix.** They pass at any level, and are kept until they are written (`shoal/src/logging.rs`). A change goes to the controller only once its line has left the process, and is refused if that takes 5 s.
Once 16 MiB wait, nothing more is done that would make a line. Topics that are created on first use now get one. Line breaks in any event are escaped, so no name in an ordinary line can begin one that looks like the audit log's.

A log whose writes fail holds no change back, since a full disk must not prevent the deletion that frees it. [What that leaves](waiting-audit-lines-end-with-their-broker.md) has its own entry.

**Tests.** The case, `a_reader_that_stalls_gets_every_audit_line_and_no_forged_one`, and `api/tests/api/audit.rs`.

**Cost.** About a millisecond for each change. A broker whose log nobody reads refuses changes.
