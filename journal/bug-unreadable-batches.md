# unreadable-batches

**Status:** fixed. **Kind:** B.

Four kinds of batch were acknowledged that stock consumers cannot get past, because our decoders take more than theirs. A produced batch in
LZ4 must now be exactly one whole frame of independent blocks (`records/src/lz4.rs`), and no number but a timestamp may take over five
bytes. The others get INVALID_RECORD.

The last two tests of `records/tests/batches.rs` show it, and failed without the fix. Several members of gzip and several frames of zstd are
still taken; what each consumer makes of those was not tried.
