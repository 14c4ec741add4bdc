# other-user-writes-into-a-transaction

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A transactional id was used once before the cluster got logins. Another user could then write into its transactions, or fence it for good with one batch of the highest epoch.

**The cause.** A producer id from before the logins is nobody's, so that anybody may use it, and InitProducerId kept it for ever.

**The fix.** InitProducerId gives a new producer id unless the old one is the caller's own. `User:ANONYMOUS` on an open listener also got nobody's ids. Where ACLs bind it, it has its own from cluster version 11.

**The tests.** The case of this name, and `other-user-fences-a-transactional-id-for-good`.

**The cost.** None.
