# fatal-error-is-no-json

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `fatal-error-is-no-json`, the line that said why a broker exited was plain text, despite `--log-format json`.

**The cause.** It was printed, and not logged.

**The fix.** With that format it is logged.

**The tests.** The case.

**The cost.** None.
