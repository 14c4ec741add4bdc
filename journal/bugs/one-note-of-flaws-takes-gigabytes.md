# one-note-of-flaws-takes-gigabytes

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0.

**How it showed.** A request of 850 KB took a broker to 2.4 GB. It breaks N111, P90.

**The cause.** `note` records the copy's whole state for each fact.

**The fix.** A note records each copy's state once, and flaws count towards the metadata's limit.

**The tests.** On real processes, `one-note-of-flaws-takes-gigabytes`. The case failed without the fix.

**The cost.** A note of a single flaw still records its copy's whole state.
