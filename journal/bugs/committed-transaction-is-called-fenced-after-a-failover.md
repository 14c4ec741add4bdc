# committed-transaction-is-called-fenced-after-a-failover

**Status:** open, no time. **Kind:** B.

**What is left:** After a failover, the retry of a commit that took effect can be told that it is fenced.

**Met:** in one fault.

**Test:** `committed-transaction-is-called-fenced-after-a-failover`.

**Found by:** an independent check of 0.3.0.

- `committed-transaction-is-called-fenced-after-a-failover`: X7. A commit of the implicit flow takes effect, and its coordinator is killed. A new producer of that id starts, and begins nothing. The first producer's retry of its commit must succeed, as it does without the kill. On 0.3.0 it says: "the invoice is committed, but the retry of its commit gets error 90"

**Cause.** The abort of 9 replaces `last_end` in `State::decide`.

**Fix.** Keep the last commit beside `last_end`.

No fix has been tried.
