# forgotten-history-serves-leftovers

**Status:** fixed. **Kind:** A.

**Found by:** reading, while mending [leftovers-hide-an-object](leftovers-hide-an-object.md).

**How it showed.** A leader's uploads were never recorded, and an override gave their records up. Others took the offsets. When every disk was lost again, the first records were served in their place:
if they filled a page of names, and if the store had lost the right object. Both are scripts in `tiers_leftovers.rs`, which failed before the fix.

**The cause.** A log that did not remember who wrote an offset took any object for its own, and chose the latest upload that it saw. The model had never combined two losses with a missing object. It finds the bug once it does.

**The fix.** An object counts only if its last reign is known to be of the log's history. The metadata has the last reign on record. Each name has the size and the greatest timestamp of all before it,
so the first object of a known reign shows which object it followed, and thereby the reign before. A listing goes on until it comes to known objects, and traces back from there. The leader remembers the result.
That takes one listing for every 256 objects, once for each leader, and only where a log has lost its history. A log also no longer forgets a reign whose records are in the store, so 1,000 elections do not lead there.

| Option | Why not |
|---|---|
| List the whole folder, and take the latest upload | It serves leftovers for a missing object, and old metadata gives epochs out again. |
| Record every reign in the metadata, or each override's cut | New bytes, and the first grows with what is kept. Objects of 0.3.0 would have none. |
| Delete leftovers at the override | An upload may arrive at any later time, and after a rollback they are the only copy. |

## What names cannot tell

Both need the loss of every disk, so that only the metadata's numbers and the store are left, and then a lost object.

- The store has X for offsets 0 to 9 and a later leader's Z from 20. In one history X was recorded, and the store has lost 10 to 19. In the other an override gave X up, and the store has lost 0 to 19.
  The lost object's size is free, so all that is left is the same. X is not served, the alarm names 0 to 19, and X stays until retention takes Z.
- The store has X, and Z counts on from it. In one history X was recorded. In the other it was given up, and the store has lost an object with the same end, total size and greatest timestamp.
  The first is what every loss of all disks leaves, so X is served. If both twins are there, neither is served until the one that was given up is taken out.

## An object names its past

That was filed as a limit, but it is one only of the format. From cluster version 11 an object's index ends with the last 32 reigns of its log, under the checksum in its name.
A log without its history reads that from the first sound object of a reign that it knows. It goes by names only where such an object has none.

The predecessor's checksum in each name would also have told the twins apart. But it bridges no lost object, and a name is already near the 255 bytes of a file's.
The metadata names only the last reign, so one object of that must be left.

## The metadata has every epoch

From cluster version 12 [it records the epochs of all of a tier's offsets](../announced-uploads.md), and a log that has lost everything is given those. So no object is needed to find another.
`a_log_without_its_history_finds_the_objects_before_a_lost_last_one` failed before. [A history that was lost before that version](history-lost-before-version-12.md) is still traced.
