# idle-librdkafka-undoes-a-later-commit

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** A timed-out commit of an idle admin client can undo a later one.

**What is left:** A change of offsets that has timed out in librdkafka's admin client can undo a later commit, if its connection had made no admin request for ten minutes. Close that client after a time-out.

**Met:** in one fault.

**Found by:** reading, while [timed-out-commit-of-librdkafka-undoes-a-later-one](timed-out-commit-of-librdkafka-undoes-a-later-one.md) was fixed.

A broker watches a connection for ten minutes, and 256 of them at most, since each costs a packet a second.
