# short-disk-forgets-it

**Status:** fixed. **Kind:** A.

**How it showed.** By reading, and then in two tests of the store. A disk that has gone back soon counts as many frames as it had before, with other contents. Only an empty file, `id.was-short-of.N`, then tells
the next start that this is not the disk that was vouched for ([two-old-disks-outvote](bug-two-old-disks-outvote.md)). That file could be missing. After one more restart the controller would have ended its doubt, and
believed an old disk in an election. We showed the missing file, and not that election.

**The causes.**

- The file was made by a step of background work. A step that was handed in while a round was under way was dropped when that round came back, and a start's first rounds run just when the first metadata arrives.
  The file that names the folder's cluster could be dropped in the same way, until the next start.
- Nothing ordered the step before the frames. A slow background lane and a power cut were enough.
- On a disk without room for a name the step was skipped.

**The fix.** The write-ahead log makes the file itself, and syncs its name, before it writes another frame. No checkpoint overtakes a frame until then. A disk that cannot make the file gives up its id instead.
A round that comes back keeps the steps that were handed in meanwhile.

**The tests.** `marks::a_folder_gets_its_marks_although_a_round_is_under_way` and `marks::a_disk_never_has_the_frames_that_it_was_short_of_without_saying_so`. We saw both fail without the fix.

**The cost.** One sync of the folder before the first write of a disk that has gone back.
