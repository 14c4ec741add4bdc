# reader-demotes

**Status:** fixed. **Kind:** D.

**Found by:** an attack on the first fix of [free-answers](free-answers.md).

A user who could read one group kept asking its coordinator for 500,000 offsets, and got that healthy broker demoted. This was found by attacking the first fix of [free-answers](free-answers.md), which spread
the answers over polls and still charged nobody for them.

Their time is now charged as a visit is, so the user is throttled, and the broker tells its peers that it is kept busy. The tests are those of free-answers. On a busy machine the broker was
then demoted in none of three runs, where it had been in each before. Other users' writes waited up to 0.4 s.

An independent check found that the case had come to look only for a demotion. It now looks for any blame, and with over five times more work than cores it failed in five runs of five, four of which we read: each had a demotion.
Peers waited 0.3 to 1.1 s. The likely cause is that a broker pleads only its CPU time, while one answer takes several times that by the clock.

A pause of 20 ms after each poll full of large answers was tried, and taken out: two of three runs still failed.

An OffsetFetch that names over 20,000 partitions which do not exist, or which its user may not see, is now hung up on, and rights are checked once for each topic and no longer for each partition.
`limits::offsets_of_more_partitions_than_anybody_has_are_not_listed_one_by_one` failed without that.

With five times more work than cores, the case failed in two runs of two without this, and held in its one run with it. So did the dearest requests that are still answered, in three runs each: 20,000 unknown partitions, and one partition 500,000 times.
A broker still pleads only its CPU time, and large requests of other kinds were not tried again, but for those of `nobody-demotes`. The cost is the new limit.
