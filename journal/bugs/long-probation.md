# long-probation

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A broker that froze again and again waited up to 32 s before it could serve, even as a partition's only replica. Its probation doubled with each fence.

[The health record](../calm.md) caps a fenced broker's probation at 8 s. That was done before this entry, which only confirms it: the case holds. `a_fenced_brokers_probation_stays_short_however_often_it_lapses` holds the cap, and fails with the old one of 32 s.
