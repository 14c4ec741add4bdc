# returning-leader-hangs-up-for-ever

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** A leadership moved away and back amid a transaction, and librdkafka could not write for 40 s.

**The cause.** The leader [closes the producer's old connection once](../batch-table.md). It did not note that it had, and took the next connection for the old one if their numbers were adjacent.

**The fix.** It notes its epoch when it hangs up.

**The tests.** The case of this name, and `nor_over_one_that_it_may_have_left_while_another_broker_led`.
