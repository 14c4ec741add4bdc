# late-message-passes-for-a-blackout

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 700850 at 4bc2a0b6, a partition had no leader 15 s after the last fault. It waited for brokers that were [unheard](../hearing-every-broker.md) since a blackout which had not happened.

**The cause.** A voter took any message from another run of a peer for a restart. A late one from a dead run so displaced the registered run, which counted as neither registered nor trusted until it spoke again.
If the controller needed that voter for a majority, it concluded that the metadata might have gone back. That also ends the timeline in the object store.

**The fix.** `Consensus::hear` ignores a run that its log shows to be replaced. It knows the last four of each voter, since its own start or last snapshot.
A late message of a run that it does not know looks just like the first of a new one, and is still taken for that. The mistake is on the safe side.

**The test.** `late_messages_of_replaced_runs_do_not_pass_for_a_blackout`, among the quorum's tests, was seen to fail without the fix. The seed passed with it, but its later course has changed.
