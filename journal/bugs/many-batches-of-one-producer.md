# many-batches-of-one-producer

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A request with 65,536 batches of one producer was sent twice, and the leader answered nobody for up to 30 s. Each retry looked through all the producer's uncommitted batches, and a commit removed them one by one.

A retry now leaps from the end of one leader epoch to the end of the one before, and a commit trims in one pass (`storage/src/log/producers.rs`). The same batches are remembered as before, and none is refused.
The test is `a_million_uncommitted_batches_make_no_retry_and_no_commit_dear`. It takes under a second, and was stopped unfinished after half a minute without the leap. The case failed, and holds.
