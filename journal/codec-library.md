# The codec library

**Problem.** Shoal needs every version of some dozens of Kafka's messages, and must survive any bytes that a
stranger sends. `kafka-protocol` is generated from Kafka's own schemas and does no I/O, but its 0.18 release
passed array lengths straight to `Vec::with_capacity`.

## What 0.19 fixed, and what it did not

We expected to have to patch it. But 0.19 refuses an array longer than the bytes left in the frame, which
ends the eight-byte request for gigabytes. What remains is that an element is far larger in memory than on
the wire. Measured at the allocator (`crates/wire/tests/memory.rs`), for Metadata requests:

| Frame | Elements | The library alone | On our budget |
|---|---|---|---|
| 4 kB | an empty name and an unknown tag | 480 kB | 480 kB |
| 400 kB | the same | 48 MB | 21 MB, refused |
| 2 MB | the same | 240 MB | 89 MB, refused |
| 16 MB | the same | 1,920 MB | 2 kB, refused |
| 8 MB | an empty name | 288 MB | 2 kB, refused |

Options, of which only the last was built:

- **Fork the library.** A generated crate to keep up to date, for the sake of two functions.
- **Walk each frame before decoding it.** That needs a second copy of every schema.
- **Hand the library a buffer that runs out early.** It asks the buffer how much is left before every
  allocation, so ours answers with a budget of fields: 4,096, and one for every three bytes, up to 524,288.
  Some forty lines, and it covers every message, including those not yet written.

The worst frame that we found still takes about 50 times its size, and 120 times if it is a few kilobytes,
but none took more than 90 MB. We had hoped for a smaller multiple. Honest requests spend as few as three or
four bytes on a field, so a tighter budget would refuse them.

## What is written by hand

Produce requests, and the responses to Produce, Fetch and Metadata. The library copies every batch into its
response, and has no way to reuse an encoded piece; those are the reasons that count. For parsing the gain
is modest: a one-record Produce request is decoded and validated in 285 ns by hand and 429 ns through the
library (`crates/api/tests/api/costs.rs`, on a busy machine). The tests encode every request and decode every
response with the library, in every version, so it remains the judge of the hand-written code.

## Records

The library's record decoder has no limit on decompression and builds every record in memory, so
`crates/records` reads them itself, through a window over `flate2`, `snap`, `lz4_flex` and `zstd`. A batch may
inflate to 64 MiB. The batches of a request share one allowance, or a request of many small bombs would cost
that much for each of them.
