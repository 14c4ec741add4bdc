# deposed-leader-describes-no-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

A deposed leader answered DescribeProducers with no error and no producer, while a transaction was open at its successor. Any replica answered from its own log, even an empty one.

The request now waits at the read barrier as ListOffsets does. A follower answers only if it is trusted and hears its leader. The test is the case `deposed-leader-describes-no-transaction`. The answer costs a round trip.
