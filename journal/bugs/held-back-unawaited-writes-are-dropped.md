# held-back-unawaited-writes-are-dropped

**Status:** open, not reproduced. **Kind:** E.

**What is left:** If a write with `acks=0` fails, those behind it are dropped if a quota or an overload holds them back for over a second.

**Met:** in overload.

**Found by:** reading the fix of [dismissed-producer-never-hears-of-the-new-leader](dismissed-producer-never-hears-of-the-new-leader.md).

To hang up at once and keep them, the broker would have to read them into memory first.
