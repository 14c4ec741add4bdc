# deposed-leader-describes-no-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** A deposed leader answers DescribeProducers from its old state.

**Met:** in one fault.

**Test:** `deposed-leader-describes-no-transaction`.

**Found by:** an independent check of 0.3.0.

- `deposed-leader-describes-no-transaction`: A leader is paused behind a cut while a transaction opens at its successor. It is then asked DescribeProducers. On 0.3.0 it says: "it answers, with no error, that the partition has no producer"

**Cause:** `api/src/data/describe_producers.rs`. Any replica answers with no barrier, even an empty one (P16, P37). The mirror's aborts rest on this answer.

No fix has been tried.
