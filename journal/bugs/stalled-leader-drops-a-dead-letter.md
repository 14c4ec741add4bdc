# stalled-leader-drops-a-dead-letter

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** The leader stalled for 1.5 s. The rejection was confirmed, and no letter was ever written. It breaks S4, P16.

**The cause.** `Run::dead` settles a record at once if the local image names no topic.

**The fix.** Every rejected record is saved as dead. Whether it gets a letter is decided after a read index (`leader/mail.rs`). So is whether the limit of deliveries had been raised. See [the decision](../owed-letters.md).

**The tests.** On real processes, `stalled-leader-drops-a-dead-letter`. The script `a_leader_that_lacks_the_newest_configs_drops_no_letter` failed without the fix.

**The cost.** A rejection takes a second save, even without a topic for dead letters. While there is no controller, rejected records count towards the limit of locks.
