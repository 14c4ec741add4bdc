# pinned-requests

**Status:** fixed. **Kind:** D, E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Eleven idle connections held 1.09 GB. A small request that waited behind a large one was a slice of its buffer, and was counted by its own length.

What is left in a buffer is now moved out once the frames before it come to three times its length (`server/src/net/inbox.rs`). The test is
`a_few_bytes_that_wait_do_not_keep_the_frames_before_them_alive`, and the case holds. It costs a copy of at most a third more bytes.
