# blocked-log

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

When nobody read the pipe that took a broker's output, it did not exit after SIGTERM, and a panic could leave it hung. Its last words were
written straight to the pipe.

A timer now ends the process 2 s after the broker has stopped, with the same exit code, and aborts it 2 s after a panic (`server/src/process.rs`).
Last words that the pipe has not taken by then are lost. The case failed before the fix, and holds with it. The panic was not tried.
