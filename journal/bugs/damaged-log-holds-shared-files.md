# damaged-log-holds-shared-files

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** Three logs shared files. One was damaged, and the largest was deleted. The files that only the sound log pointed into stayed too, though four fifths of them were dead.

**The cause.** Room is got back by copying the segments that point into the emptiest shared file. A damaged log is not copied, so if the emptiest file was one of its own, nothing was.

**The fix.** Files that a damaged log points into are left out of that choice, and of the count of waste (`storage/src/store/sharing.rs`). They stay until the log is mended, or its segments go.

**The test.** `sharing::a_damaged_log_keeps_only_its_own_shared_files` was seen to fail without the fix.

**The cost.** None is known.
