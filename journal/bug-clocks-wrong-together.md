# clocks-wrong-together

**Status:** partly fixed. **Kind:** A.

**What is left:** If most voters' clocks are far ahead in the same way, as with one bad time server, a broker that starts while they are deletes records older than `retention.grace.ms` early. So does any broker after steps of under an hour, or once a leap has stood for as long as it leapt. Use several time sources, or raise that grace. `open_bugs::clocks_wrong_together` is expected to fail.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

It was first thought that no fix is possible. Retention goes by the date on which most voters' clocks agree. If they all jump 20 days ahead, every broker sees just what it would see after all the machines had been suspended for 20 days, when deleting is right.
No message and no disk tells the two apart, so no rule by the date can keep the records in one case and delete them in the other.

A rule by uptime alone could, at the price that expired records outlive their retention by the length of every outage, and that a copy which is rebuilt starts its wait anew. That is a setting already: a record is deleted only once
it has been on its disk for `retention.grace.ms` of running time, or for its retention if that is shorter. So the grace bounds how young a record this can take, and an operator who would rather keep too much can make it as long as the longest retention.

**That argument proved too much.** After a suspension deleting is right, but nothing demands it at once, and keeping a record longer loses nothing. A broker that is running sees the date leap ahead of its monotonic clock.
If that is by over an hour, it now takes the date for not agreed (`doubt_leap` in `crates/membership/src/clocks.rs`), and says so in its log. Things then age by the time that it runs, as they do in a cluster on one machine, so what is due still goes and no disk fills.
The doubt ends when the clocks go back, when the broker restarts, or when the leap has stood for as long as it leapt. New timestamps follow the clocks meanwhile, since too late a one does less harm.

`deletion::clocks_that_leap_ahead_together_delete_nothing_early` failed before the fix. The expected failure now restarts the brokers after the leap.

**The cost.** After a true suspension of over an hour, or a correction of clocks that had been behind from the start, deletion is late by that much until the broker is restarted. `shoal status` does not show the doubt.
The first limit was a minute. A fault test that passes ten minutes by setting the clocks showed that such steps are believed today, and an hour is what a producer's clock may be ahead.

**Why the rest stays.** A broker that starts has no monotonic clock to go by. To it a date 20 days on is an outage of 20 days, and only the grace above tells the two apart.

Clocks that are all far behind make brokers refuse right timestamps, for the same reason. `open_bugs::clocks_behind_together` shows that, since the end of a seed sets such clocks right.

An independent check restarted a follower after a leap of 20 days, and wrote during one. Nothing was deleted, and writes went on.
