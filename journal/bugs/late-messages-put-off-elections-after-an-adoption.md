# late-messages-put-off-elections-after-an-adoption

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Seed 5010288 replays at `88dcde9e`. See [the seeds of 0.5.0](../seeds-of-0.5.0.md).

**The cause and the fix** are with [that seed](rare-seeds-stall.md#seed-5010288-at-2e79289b): a message of an old term now displaces no run that has been heard lately.

**The test.** `late_messages_of_runs_that_the_log_does_not_know_do_not_pass_for_a_blackout`. The seed itself was not replayed with the fix.
