# unreadable-batches

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Four kinds of batch were acknowledged that stock consumers cannot get past, because our decoders take more than theirs. A produced batch in
LZ4 must now be exactly one whole frame of independent blocks (`records/src/lz4.rs`), and no number but a timestamp may take over five
bytes. The others get INVALID_RECORD.

The last two tests of `records/tests/batches.rs` show it, and failed without the fix.

An independent check found a fifth kind. librdkafka silently skips the records in a second member of gzip, so a batch must now have exactly
one (`gzip_must_be_one_member`). That check saw librdkafka read several frames of zstd and several blocks of snappy, which are still taken.
