# killed-upload-outlasts-its-topic

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `killed-upload-outlasts-its-topic` a file `KEY#1` with 419 records outlasted its topic.

**The cause.** A put to a folder writes under such a name, which no listing shows.

**The fix.** Sweeps remove those files before the start, and the emptying of a topic removes all.

**The tests.** The case, and `a_folder_discards_what_killed_puts_have_left`.
