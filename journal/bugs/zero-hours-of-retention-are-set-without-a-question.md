# zero-hours-of-retention-are-set-without-a-question

**Status:** fixed. **Kind:** A.

**The bug,** in 0.5.0. `log.retention.hours=0` empties every topic without a question.

**Found by:** an independent check of 0.5.0.

**How it showed.** Every record was gone within 8 s. It breaks P52.

**The cause.** Only the command looked for slips, and only under the names with `ms` and `bytes`. Kafka's tools were asked nothing.

**The fix.** The controller refuses a new default retention of zero in every unit, whoever asks, as Kafka does. A stored zero still opens, and a restore may bring one back.

**The test.** `a_default_retention_of_zero_is_refused_in_every_unit`. The case of this name fails on 0.5.0.

**The cost.** Whoever means it sets `retention.ms` on each topic.
