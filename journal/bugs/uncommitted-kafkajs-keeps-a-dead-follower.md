# uncommitted-kafkajs-keeps-a-dead-follower

**Status:** partly fixed. **Kind:** C.

**Feature:** consuming. **Title:** KafkaJS with three unusual settings stays with a dead follower.

**What is left:** KafkaJS with `rackId`, `readUncommitted` and its own `maxBytes` stands still for up to five minutes when its follower goes down or comes back.

**Met:** in one fault.

**Test:** `tuned-kafkajs-keeps-a-dead-follower`.

**Found by:** reading the fix of [its sibling](killed-follower-strands-kafkajs.md).

**How it showed.** The follower in their rack was killed, and four of six groups got no record for 60 s, in both of two runs. Groups that name no rack go on.

**The cause.** With `readUncommitted` its fetch looks like that of any small client which never asks for versions.

**The fix.** Its default of 10 MiB for a response tells it apart too. The case `uncommitted-kafkajs-keeps-a-dead-follower` failed before. To keep every such client at the leader would end follower reads for them all.
