# early-topic-keeps-one-copy

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

A topic that was made with the default count of copies, while the cluster had one broker, kept one copy among three and was called Healthy. So did one that was made while a new cluster's brokers were still registering.

The metadata now notes a topic that got fewer than three copies only for want of brokers, and it gains them as `__consumer_offsets` always did. A count that was asked for stays, and so does a partition that was placed by hand.
Refusing such topics would have broken every cluster of one, and a warning would have left the single copy. Older folders do not say who chose the count, so their topics stay as they are. The case has this name.
