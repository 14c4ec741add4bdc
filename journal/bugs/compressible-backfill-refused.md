# compressible-backfill-refused

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

franz-go fills a request to 100 MiB before it compresses, and part of such a request was refused for good as too large. This had been fixed
before the present work: a request may inflate to 128 MiB, and a batch that fails only because earlier ones spent the allowance gets a
retriable error (`api/src/data/produce.rs`).

`produce::very_compressible_batches_are_taken_or_left_for_a_retry_and_never_refused_for_good` holds it. That was confirmed by reading and by
running the test, and not again with franz-go or without the fix.
