# Fetch sessions on the I/O threads

One thread decides everything in a broker. In the target's mix it was full at a sixth of a target broker's work, and half of its time went to readers.
`partitions/src/feed/mod.rs` and `api/src/data/fetch/loans.rs` describe the design. The figures follow here.
