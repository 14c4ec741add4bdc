# draining-frees-a-name-that-still-takes-writes

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `draining-frees-a-name-that-still-takes-writes` and `replacement-frees-a-name-that-still-takes-writes`, brokers behind a cut acknowledged a write under a name that had been given to a new topic. It vanished, with no alarm.

**The cause.** A drain excused brokers that were only found dead, and any process with a member's id could speak for that member.

**The fix.** A drain excuses only a broker that had stopped cleanly. A run with another disk at another address [does not speak for the member](name-stays-held-after-its-broker-is-back.md), unless its predecessor had stopped cleanly. A replica that is blank at the deletion does not count, [if another is not](twins-of-every-replica-free-a-name.md).

**The tests.** Both cases, and `namesakes::a_broker_that_was_drained_behind_a_cut_still_holds_a_name`. The script which demanded that the drain of a crashed broker frees the name now stops that broker cleanly, since a crash cannot be told from a cut.

**The cost.** If every in-sync copy of a partition has died for good, reusing its name takes `unclean.topic.recreation.enable`.
