# reader-demotes

**Status:** fixed. **Kind:** D.

A user who could read one group kept asking its coordinator for 500,000 offsets, and got that healthy broker demoted. This was found by attacking the first fix of [free-answers](bug-free-answers.md), which spread
the answers over polls and still charged nobody for them.

Their time is now charged as a visit is, so the user is throttled, and the broker tells its peers that it is kept busy. The tests are those of free-answers. The case failed, and holds. Other users' writes waited up to 0.4 s.
