# group-that-moves-without-a-mirror-loses-its-place

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A group that moves while no mirror runs finds its last safe commit, or none.

**Met:** in one fault.

**Found by:** reading, while its neighbours were fixed.

A broker [waits for a mirror](../two-commits.md) only while it hears from one, and for 20 s at most, since the source may be gone for good. The guide says to move a group only while the mirror runs.
