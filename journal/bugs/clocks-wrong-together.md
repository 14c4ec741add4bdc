# clocks-wrong-together

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**The fix** is that [only running time permits deletion](../running-time.md). The tests are `ages::clocks_wrong_together` and the case `leap-into-a-dispute`.
The rest of this entry tells of the doubt about leaps, which narrowed the bug five times, never closed it, and has been deleted.

It was first thought that no fix is possible. Retention goes by the date on which most voters' clocks agree. If they all jump 20 days ahead, every broker sees just what it would see after all the machines had been suspended for 20 days, when deleting is right.
No message and no disk tells the two apart, so no rule by the date can keep the records in one case and delete them in the other.

A rule by uptime alone could, at the price that expired records outlive their retention by the length of every outage, and that a copy which is rebuilt starts its wait anew. That is a setting already: a record is deleted only once
it has been on its disk for `retention.grace.ms` of running time, or for its retention if that is shorter. So the grace bounds how young a record this can take, and an operator who would rather keep too much can make it as long as the longest retention.

**That argument proved too much.** After a suspension deleting is right, but nothing demands it at once, and keeping a record longer loses nothing.
The first fix made a running broker doubt a date that had leapt ahead of its monotonic clock by over an hour. That doubt ended with a restart, or once the leap had stood for as long as it leapt, and `shoal status` did not show it.

## The earlier fix

The doubt now belongs to the cluster (`crates/membership/src/leaps.rs`). The metadata keeps a date that was believed, which is renewed every ten minutes. Every broker carries it on by its monotonic clock, also one that has just
started or has a new disk. Clocks that are over an hour beyond that, or over an hour before the date on record, are not taken for agreed.

- Things then age by the time that their broker runs, as in a cluster on one machine. So what is due still goes, and no disk fills.
- Timestamps are accepted by either date, and LogAppendTime takes the later. Clocks that were all set back used to refuse right timestamps, and to stamp records that expired when the clocks were corrected.
- Small steps add up, since the carried date gains no more than 1% on the monotonic clock.
- `shoal status` and `shoal events` say that the clocks have leapt. The verdict stays Healthy, since nothing is at risk.
- The doubt ends when the clocks come back, or when an operator sets `confirmed.date.ms` to within an hour of them.

**The tests** are in `crates/sim/tests/scripts/deletion.rs`. `nor_do_they_if_every_broker_restarts` was the expected failure. `clocks_that_are_behind_together_refuse_no_right_timestamp_and_their_return_deletes_nothing` grew out of another.
`nor_on_a_rebuilt_copy_until_an_operator_whom_the_status_tells_has_confirmed_them` has a new disk, the status and the setting.

An independent check found that clocks which had leapt back were believed again once they had run up to the date on record, which stood still meanwhile. Their correction then deleted 100 records that were seconds old. The record now goes on
during a doubt, and a doubt that has begun is measured from the carried date. The case is `leap-back-is-believed-later`, and `a_leap_either_way_is_doubted_until_the_clocks_come_back` now waits for longer than the leap.

It also found, by reading, that each restart of all brokers lost the time since the last renewal, so that a series of them could begin a doubt about right clocks. A run now allows ten minutes more for a date that was recorded before it registered.
`restarts_in_quick_succession_cast_no_doubt` holds that. Clocks that are ahead by less than the hour so gain up to ten minutes with each start.

A second check found that a restart ended the doubt about clocks that were behind by up to two hours, since only memory said that it had begun. A run now learns that from what brokers have reported, and the doubt then lasts until
the clocks are within ten minutes of the carried date. The case is `restart-ends-doubt-of-leap-back`. An outage that is about as long as the clocks are behind still hides the leap.

`confirmed.date.ms` does not expire, but it counts only while the clocks are within an hour of it. Clocks that later leap back to just that hour are believed, unless it has been unset.

**The cost.** No broker can tell a leap from an outage. So after every broker has been down for about an hour, the date stays in doubt until an operator confirms it. Meanwhile deletion is late by the downtime, a backfill stays for the
whole retention, a rebuilt copy begins its wait anew, and committed offsets age anew with each coordinator. The same follows when clocks that were wrong at the founding are corrected, and if they were ahead, LogAppendTime stays ahead until then.
Even an idle cluster writes one entry of metadata every ten minutes. There is a new record, a new request and a new field at the end of a snapshot.

## Why no rule by the date could close the rest

Found one cluster on day 20 with right clocks, and backfill it with records of day 0. Found another on day 0 with all clocks 20 days ahead, and write records with right timestamps. Every clock reading, message and disk is the same in both.
Retention by timestamp, as Kafka has it, demands that the records go in the first, and P49 forbids it in the second. `retention.grace.ms` is the operator's choice between the two. For the same reason, clocks that are behind from the founding refuse right timestamps.

One more rule was weighed, and not built: an old timestamp would shorten a record's stay only in a log in which some producer's timestamp has agreed with the date. That keeps the records of the second cluster, unless a producer shares
the wrong clock. But it keeps those of the first for a whole retention too, as it does every backfill and every idle partition that is rebuilt. So it only trades P49, under wrong clocks, for P52 under right ones.

The hour and the 1% are choices. Some margin is needed, since a time service corrects right clocks too, and every blackout looks like a step. With a smaller one, shorter outages would need the operator.

A last independent check found that the ten minutes which a start allows for the record's age ended the doubt about a leap of 60 to 70 minutes ahead, at a rolling restart. They are no longer allowed while a broker is on record as having leapt.
`a_restart_does_not_end_the_doubt_about_a_leap_of_little_over_an_hour` and the case `restart-ends-doubt-of-leap-forward` were seen to fail without that. That repair has had no independent check.
