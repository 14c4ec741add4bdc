# raise-keeps-a-users-transaction-topic

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `raise-keeps-a-users-transaction-topic`, the version was raised beside a user's topic named `__transaction_state`. No transaction could begin, and the topic could not be deleted.

**The cause.** Only the changelog asked for its deletion.

**The fix.** The raise from version 9 is refused while that topic exists, and until then it can be deleted.

**The tests.** The case.

**The cost.** None.
