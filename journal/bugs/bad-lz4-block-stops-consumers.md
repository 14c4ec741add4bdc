# bad-lz4-block-stops-consumers

**Status:** open, no time. **Kind:** E.

**What is left:** An LZ4 block with an illegal end is stored, and consumers cannot get past it.

**Met:** under attack.

**Test:** `bad-lz4-block-stops-consumers`.

**Found by:** an independent check of 0.3.0.

- `bad-lz4-block-stops-consumers`: One LZ4 batch ends in a match and one literal. The block format demands five literals, and the reference decoder refuses it. librdkafka then reads the topic. On 0.3.0 it says: "the batch got error 0, and the record behind it was not read in 20 s: {'Decompression (codec 0x3) of message at 0 of 68 bytes failed: Local: Invalid compressed data'}"

- **Cause.** `lz4::is_one_plain_frame` checks only the frame. lz4_flex takes more than the reference decoder does.
- **Fix.** Check the rules for a block's end.

No fix has been tried.
