# list-names-a-transaction-twice

**Status:** open, not reproduced. **Kind:** B.

**Feature:** transactions. **Title:** Java's list of transactions can name one twice.

**What is left:** For 2 s after a coordinator has moved, Java's list of transactions can name one twice.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [lists-fail-in-a-clean-restart](lists-fail-in-a-clean-restart.md).

**No fix yet,** on reading. Java adds the brokers' lists up, and asks each only once. The old leader cannot know whether the new one has answered that same call, since two calls of one client look alike. To leave the shard out whenever it may have would bring the short lists back, and Flink would then miss a transaction that it must abort.
