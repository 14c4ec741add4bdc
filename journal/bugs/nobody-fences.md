# nobody-fences

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user without rights held 14,500 half-sent requests and then leapt past the limit on memory. Each eviction searched all connections, so the broker answered nobody for seconds, and was fenced.

[The scheduler](../scheduler.md) ranks a tenant's connections once, and frees a sixteenth of the memory from that list (`eviction.rs`). That was confirmed by reading, and the case holds.
The tests of eviction in `server/src/data/tests.rs` show who goes; only the case shows how long it takes.
