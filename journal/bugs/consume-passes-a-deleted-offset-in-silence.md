# consume-passes-a-deleted-offset-in-silence

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** `consume --from` passes over a deleted offset.

**What is left:** `shoal consume -p 0 --from 2 -n 1` prints a later record without a word, if offset 2 is deleted.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It was seen once.
