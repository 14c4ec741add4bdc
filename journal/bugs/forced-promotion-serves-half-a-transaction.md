# forced-promotion-serves-half-a-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** After a forced promotion, committed readers can get a part of a transaction.

**Met:** in one fault.

**Test:** `forced-promotion-serves-half-a-transaction`.

**Found by:** an independent check of 0.3.0.

- `forced-promotion-serves-half-a-transaction`: X1. Large packets of one leader do not reach the mirror while a transaction commits in two topics. The site is then lost. On 0.3.0 it says: "each transaction wrote to both topics, and a committed reader gets 2 records of t and 1 of u"

**Cause, and a fix to try:** `mirror/src/flow` copies markers at once. Hold them until a cut is copied.

No fix has been tried.
