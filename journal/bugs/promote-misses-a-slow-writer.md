# promote-misses-a-slow-writer

**Status:** open, not reproduced. **Kind:** A.

**What is left:** `mirror promote` goes ahead under a producer that writes less often than every two seconds, whose later records stay at the source.

**Met:** in one fault.

**Found by:** reading, while its neighbours were fixed.

Nothing lets a client stop the writes to a Kafka, so a source is only seen to be quiet. `verify` reports such records afterwards. A source that is a Shoal could be fenced, which was not built.
