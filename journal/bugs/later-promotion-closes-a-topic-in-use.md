# later-promotion-closes-a-topic-in-use

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes.

**How it showed.** A move was called off, and its topic reopened. A promotion that was meant for another topic closed it again without a warning, and a running group's commits got `POLICY_VIOLATION`.

**The cause.** The fix of [repeated-promotion-leaves-the-source-open](repeated-promotion-leaves-the-source-open.md) compared only ends before it closed a topic that had been promoted earlier.

**The fix.** Every closing goes through one function, with the same looks at writes, transactions and groups before and after it. A topic that fails them stays open, with a warning. Since a topic in use may be idle just then, `shoal mirror reopen` also leaves a note, and such a topic is closed again only if `--topics` names it in full.

**The tests.** The case, and `later-promotion-closes-an-idle-topic-that-was-reopened`.

**The cost.** If one of the topics that were promoted earlier is in use, all those stay open until they are chosen without it.
