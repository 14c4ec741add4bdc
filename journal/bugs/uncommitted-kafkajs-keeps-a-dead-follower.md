# uncommitted-kafkajs-keeps-a-dead-follower

**Status:** fixed. **Kind:** C.

**Found by:** reading the fix of [its sibling](killed-follower-strands-kafkajs.md).

**How it showed.** The follower in their rack was killed, and four of six groups got no record for 60 s, in both of two runs. Groups that name no rack go on.

**The cause.** With `readUncommitted` its fetch looks like that of any small client which never asks for versions.

**The fix.** KafkaJS is known by its versions alone. At first its default of 10 MiB for a response told it apart, and a consumer that set `maxBytes` too still stood still.

**The tests.** The case of this name and `tuned-kafkajs-keeps-a-dead-follower`, which both failed before.

**The cost.** Any client that never asks for versions, and fetches in version 11 with no session and no leader epoch, is kept at the leader.
