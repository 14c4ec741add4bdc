# held-back-unawaited-writes-are-dropped

**Status:** open, no time. **Kind:** E.

**What is left:** If a write with `acks=0` fails, those behind it are dropped if a quota or an overload holds them back for over a second.

**Met:** in overload.

**Test:** `held-back-unawaited-writes-are-dropped`.

**Found by:** reading the fix of [dismissed-producer-never-hears-of-the-new-leader](dismissed-producer-never-hears-of-the-new-leader.md).

To hang up at once and keep them, the broker would have to read them into memory first.

**How it showed.** Under a quota of 10 kB/s, 100 writes of 1 kB followed one to a topic that does not exist. 18 were stored. If that topic exists, all are.
