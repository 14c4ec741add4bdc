# pinned-answers

**Status:** fixed. **Kind:** D, E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Fourteen connections that each left the last tenth of a 68 MB answer unread held 1.05 GB. Only the unwritten bytes were counted, and they kept the whole allocation alive.

The case already held once users without rights were hung up on for large requests, but the count was still wrong for a user with any right. A frame now counts in full until its last byte is written
(`server/src/net/outbox.rs`). The test is `a_frame_counts_in_full_until_its_last_byte_is_written`, which failed without that. Slow readers of large fetches reach the 512 MiB sooner than they did.
