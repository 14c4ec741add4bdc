# mirror-copies-an-allow-without-its-deny

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `mirror-copies-an-allow-without-its-deny`: M2, M9, N80. Kafka 4.4 refuses a user's writes from one subnet. The control names one address. On 0.3.0 it says: "a user whom Kafka refuses can write here, every command has ended with 0, and none has named the DENY"

**The cause.** Each ACL was judged alone, and only the first that was left out was named.

**The fix.** An ALLOW is left out if a DENY that may limit it is not copied, and is removed if it was copied earlier. One that was made here, or that covers a promoted topic, stays and is named.

**The tests.** The case, and `copied-allow-outlasts-a-deny-that-cannot-be-copied`.
