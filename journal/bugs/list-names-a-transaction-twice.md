# list-names-a-transaction-twice

**Status:** open, not reproduced. **Kind:** B.

**Feature:** transactions. **Title:** Java's list of transactions can name one twice.

**What is left:** For 2 s after a coordinator has moved, Java's list of transactions can name one twice.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [lists-fail-in-a-clean-restart](lists-fail-in-a-clean-restart.md).
