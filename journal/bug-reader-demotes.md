# reader-demotes

**Status:** partly fixed. **Kind:** D.

**What is left:** On a machine that is far short of cores, a user who may read a group can still get its coordinator sidelined or demoted, by asking for 500,000 offsets again and again. Leaders move, and nothing is lost. Give brokers cores of their own. The case `reader-demotes` shows it, by luck.

A user who could read one group kept asking its coordinator for 500,000 offsets, and got that healthy broker demoted. This was found by attacking the first fix of [free-answers](bug-free-answers.md), which spread
the answers over polls and still charged nobody for them.

Their time is now charged as a visit is, so the user is throttled, and the broker tells its peers that it is kept busy. The tests are those of free-answers. On a busy machine the broker was
then demoted in none of three runs, where it had been in each before. Other users' writes waited up to 0.4 s.

An independent check found that the case had come to look only for a demotion. It now looks for any blame, and with over five times more work than cores it failed in five runs of five, four of which we read: each had a demotion.
Peers waited 0.3 to 1.1 s. The likely cause is that a broker pleads only its CPU time, while one answer takes several times that by the clock.

A pause of 20 ms after each poll full of large answers was tried, and taken out: two of three runs still failed. What may work is to build such an answer a part at a time, or to refuse so large a request.
