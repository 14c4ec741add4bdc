# wide-split-sends-still-lose-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of [the guard of split sends](../split-sends.md), before its release.

**How it showed.** A moved partition's record was lost in three ways: the first split send came after the move, the new leader had only got another topic of the call, or a bystander answered the request for metadata.

**The fix.** From cluster version 13 KafkaJS is shown [one gateway](../gateway.md), so no send is split. Before that, a broker watched a topic from any write of KafkaJS. That cured the first two ways, but a bystander could not tell that client from one that is safe.

**The tests.** `first-split-send-after-a-move-loses-records`, `send-to-two-topics-loses-records`, `bystander-lets-a-split-send-lose-records` and `crates/api/tests/api/gateway.rs`.
