# garbled-leftover-is-never-erased

**Status:** fixed. **Kind:** E.

**The bug.** Deleted records of a tiered topic stayed in the object store past their deadline, inside a corrupt object that no reader needed. The leader tried again every two seconds, and raised no alarm.

**Found by:** the simulator's seed 795, at `91843937`.

**How it showed.** An earlier leader had left an object of the offsets 97 to 125, from a time when the store garbled uploads. A later one had stored those records again, in two objects. The records before 109 were then deleted.

**The cause.** An erasure drops a corrupt object only if another holds the rest of its records, and it looked for a single one. We first suspected the new deciders, which that seed drew.

**The fix.** Several objects may hold them together (`other_holders` in `tier/src/erasure.rs`). A second reader saw that this went by their names alone, as the old code had, though one may be garbled too. So each is now read first.
Two unit tests have the seed's objects. `a_garbled_leftover_is_erased_only_if_every_object_that_stands_in_for_it_is_sound` garbles each holder in turn, and failed with the reading left out. No script tells the story.
