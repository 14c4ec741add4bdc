# seal-of-a-known-file-can-be-forged

**Status:** open, tried. **Kind:** A.

**What is left:** In a segment that 0.3.0 began, or whose number a writer has learnt, a batch hidden in a record is served if the header around it is damaged. The sound batch behind it may be given up.

**Met:** under attack.

**Test:** `seal-of-a-known-file-can-be-forged`.

**Found by:** the fix of [seal-can-be-forged](seal-can-be-forged.md), which left it.

**How it shows.** The writer in the case reads a segment's name in the broker's folder. Brokers' logs name files too.

**Why the format allows no more.** Take one file with a short batch and then a second, and another with one long batch whose last record ends in the second's very bytes, seal included. Once a bad block has taken all before those bytes, the two files are equal.
So no scan can serve the second batch in one and not in the other. To go by the damaged header's length helps only while that is left. To go on only at points of the index would give up as much as 64 KiB of sound records at each such damage, with no attacker at all.
A secret that is in no file's name would be a new format, and would not help the old segments either.
