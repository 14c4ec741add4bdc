# stale-losses

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: `shoal losses` and `shoal force-leader` believed any broker, and so could say that no alarm is open, or explain a risk
that was no longer the true one.

The list of leaderless partitions now needs an echo ([healthy-from-the-past](healthy-from-the-past.md)). Without a confirmed status, `shoal losses` prints
what was last known, says so, and fails. The broker's part is tested in `operators::`, and the commands' own in the case of this name.
