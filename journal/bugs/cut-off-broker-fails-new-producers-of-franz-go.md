# cut-off-broker-fails-new-producers-of-franz-go

**Status:** open, no time. **Kind:** E.

**Feature:** transactions. **Title:** A broker's hang-up fails new producers of franz-go.

**What is left:** A broker that is cut off or waits for others makes new transactional producers of franz-go report a fatal error. Another call succeeds.

**Met:** in one fault.

**Test:** `cut-off-broker-fails-new-producers-of-franz-go`, `waiting-broker-fails-new-producers-of-franz-go`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Up to a third of 300 new producers failed. Both cases hold on Kafka. It breaks P59, P16.

**The cause,** by reading. The broker closes in order, and franz-go does not retry an end of file in place of a connection's first answer.

**A fix to try.** Reset a connection that has had no answer but ApiVersions.
