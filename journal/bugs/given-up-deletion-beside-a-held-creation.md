# given-up-deletion-beside-a-held-creation

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the clients, at `4cce615`.

**How it showed.** A client asked a broker that had just been unplugged to delete a topic, and gave up. It created that topic elsewhere while the controller stalled for 1.2 s, and wrote to it. When the cable was back, the new topic was deleted.

**The cause.** Since [the repair of pipelined requests](pipelined-admin-refused-for-good.md), two held requests counted against each other only by their subjects, and a creation and a deletion had none in common.
By reading, a topic that was created on first use was not safe either, nor one that was created between a request's echo and the moment at which its broker's image caught up.

**The fix.** The controller notes every creation of a topic, with or without a warrant. It refuses a request that would delete, grow, configure, cut or move a topic which was created after its echo or while it was held (`controller/src/admin/warrants.rs`).

**The tests.** `warrants::a_request_does_not_delete_a_topic_that_was_created_after_its_echo` and the test after it were seen to fail without the fix. The case has this bug's name. Only the case is left since `334d4cfa` replaced the mechanism.

**The cost.** A client that sends a creation and a change of that topic together, and is then held for a second, gets REQUEST_TIMED_OUT for the change. So may one whose change crosses another client's creation.
