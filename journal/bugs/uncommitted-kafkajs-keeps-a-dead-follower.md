# uncommitted-kafkajs-keeps-a-dead-follower

**Status:** open, no time. **Kind:** C.

**What is left:** KafkaJS with both `rackId` and `readUncommitted` stands still for up to five minutes when its follower goes down or comes back.

**Met:** in one fault.

**Test:** `uncommitted-kafkajs-keeps-a-dead-follower`.

**Found by:** reading the fix of [its sibling](killed-follower-strands-kafkajs.md).

Its fetch looks like that of any small client which never asks for versions. The default client id could tell it apart, but applications set their own.

**How it showed.** The follower in their rack was killed, and four of six groups got no record for 60 s, in both of two runs. Groups that name no rack go on.
