# short-disk-forgets-it

**Status:** fixed. **Kind:** A.

**Found by:** reading, and then tests of the store; by whom is not recorded.

**How it showed.** By reading, and then in tests of the store. A disk that has gone back soon counts as many frames as it had before, with other contents. Only an empty file, `id.was-short-of.N`, then tells
the next start that this is not the disk that was vouched for ([two-old-disks-outvote](two-old-disks-outvote.md)). That file could be missing. After one more restart the controller would have ended its doubt, and
believed an old disk in an election. We showed the missing file, and not that election.

**The causes.**

- The file was made by a step of background work. A step that was handed in while a round was under way was dropped when that round came back, and a start's first rounds run just when the first metadata arrives.
  The file that names the folder's cluster could be dropped in the same way, until the next start.
- Nothing ordered the step before the frames. A slow background lane and a power cut were enough.
- A store could write one frame, with a high watermark, before its broker had heard how many it was short of.
- On a disk without room for a name the step was skipped.

**The fix.** The write-ahead log makes the file itself, and syncs its name, before it writes another frame. No checkpoint overtakes a frame until then. A disk that cannot make the file gives up its id instead.
A round that comes back keeps the steps that were handed in meanwhile, and nothing is written for a log that nobody has opened.

**The tests.** The three of `storage/tests/store/marks.rs`. We saw each fail without the fix. The disk without room for a name has no test.

**The cost.** One sync of the folder before the first write of a disk that has gone back.
