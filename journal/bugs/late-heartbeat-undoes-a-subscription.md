# late-heartbeat-undoes-a-subscription

**Status:** fixed. **Kind:** E.

**Found by:** reading the code of [share groups](../share-groups.md).

A client names its topics only when they change, or after a failure. So a heartbeat that it had given up, and that arrived after a newer one, put the member back on its earlier topics until it joined again.

**Kafka,** by its source, refuses a heartbeat that is older than the member's previous epoch. That lets in a late join, and a heartbeat that only one change has overtaken, which is the likeliest. We did not run it.

**The fix.** The late heartbeat cannot be told from one whose client has missed an answer, so it is still obeyed. But the member now records the epoch in which its topics changed, and only that heartbeat's answer tells that epoch.
The client's next heartbeat names an earlier one, and no topics. It gets FENCED_MEMBER_EPOCH, and joins again with its true topics. So the wrong ones last for one interval of heartbeats.

The case `late-heartbeat-undoes-a-subscription` shows it with Java, librdkafka and franz-go, and failed without the fix.
