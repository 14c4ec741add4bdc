# given-up-twin-is-served-for-a-lost-object

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `given-up-twin-is-served-for-a-lost-object` every disk goes back, and records of the same size and time take the offsets of a forgotten object. Then every copy is lost, and the new object too.
The 20 records that were given up were served in its place. In `one-lost-object-hides-all-before-it`, sound objects before a lost one could not be read.

**The cause.** A log that had lost its history guessed it from the totals in the objects' names.

**The fix.** From cluster version 11 [each object names the reigns before it](forgotten-history-serves-leftovers.md#an-object-names-its-past). What is left for older objects stands there.

**The tests.** Both cases, and `a_log_without_its_history_finds_the_objects_before_a_lost_one`.

**The cost.** About 15 bytes of each object for each of up to 32 reigns.
