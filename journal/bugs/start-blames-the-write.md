# start-blames-the-write

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

Seed 41010934 of `51b49a6` showed this. A broker's write-ahead log was damaged while its segments gave read errors. The start had to keep the end of a segment, could not read it, and refused with
"cannot write", which sends an operator the wrong way.

The refusal is right, since those bytes may be the last copy, and the next start goes on once they can be read. It now says that the source is unreadable, from where, and what to do if that lasts.
The simulator allows that one refusal while both faults are in place. Test: `a_start_that_cannot_read_what_it_must_keep_says_so_and_keeps_it_later`, which demands words that the old code did not have. It costs nothing.
