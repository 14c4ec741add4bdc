# uncommitted-kafkajs-keeps-a-dead-follower

**Status:** open, not reproduced. **Kind:** C.

**What is left:** KafkaJS with both `rackId` and `readUncommitted` stands still for up to five minutes when its follower goes down or comes back.

**Met:** in one fault.

**Found by:** reading the fix of [its sibling](killed-follower-strands-kafkajs.md).

Its fetch looks like that of any small client which never asks for versions. The default client id could tell it apart, but applications set their own.
