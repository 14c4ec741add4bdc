# deleted-groups-leave-no-audit-line

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A client hung up before each answer. Of 39 deleted groups, no log named 37.

**The cause.** The line was written while the answer was built, which is skipped for a client that has gone.

**The fix.** DeleteGroups and OffsetDelete are noted when they arrive, if the user has the right. The line of the outcome still needs the client.

**The tests.** The case `deleted-groups-leave-no-audit-line`, which failed before.

**The cost.** One more line for a deletion.
