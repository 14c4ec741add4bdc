# librdkafka-deadlock

**Status:** open, no time. **Kind:** C.

**What is left:** A librdkafka consumer can deadlock when a fenced broker leaves Metadata. Watch for a consumer that stops, and restart it. No test is marked for this.

The deadlock is inside that client. [independent-check](independent-check.md) tells how it was found. No fix was tried in this round.
