# raise-keeps-a-users-transaction-topic

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `raise-keeps-a-users-transaction-topic`, the version was raised beside a user's topic named `__transaction_state`. No transaction could begin, and the topic could not be deleted.

**The cause.** Only the changelog asked for its deletion.

**The fix.** A broker does not start on metadata of version 9 that has that topic, and changes nothing. The former release can then delete it.

**The tests.** The case.

**The cost.** None.
