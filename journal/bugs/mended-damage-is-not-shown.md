# mended-damage-is-not-shown

**Status:** fixed. **Kind:** E.

**Found by:** not recorded.

Since [damage is mended in place](../mending.md), it may last only a moment. `shoal status` then never told of it, even while another broker was down and every write rested on the disk that had just
given bad bytes. The fault test `a_bit_flips_while_another_broker_is_down` had demanded that, and was changed to read the broker's log instead.

The controller's event for damage now has a kind of its own. While any partition lacks a copy, the status repeats the last such event, if it is at most a day older than the newest event of any kind.
The test demands it of `shoal status` again. Without the fix those words are never printed. Cost: one more kind of event in the metadata, which an older broker cannot read.
