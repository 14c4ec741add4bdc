# Only running time permits deletion

## The problem

A record aged by its timestamp and by the date on which most voters' clocks agreed ([deletion](deletion.md)). Three runs on real processes lost 100 records each, which were at most minutes old:
all clocks were ahead from the founding; all leapt 4,000 s while one broker restarted; and one producer's clock was eight days behind.
[The doubt about leaps](bugs/clocks-wrong-together.md) had been mended five times. It made every outage of an hour need an operator, and it could not help with the first or the third, since those look just like a backfill.

## The options

| Option | Outcome |
|---|---|
| A finer doubt about the date | No rule by the date tells a backfill from a wrong clock. |
| A longer default grace | It moves the loss, and does not remove it. |
| Each copy counts its own uptime, and nothing more | Two lines, which closed all three in a prototype. But `moves-keep-old-records` failed: a partition that is moved more often than its retention never deletes. |
| A clock of the whole cluster, in the metadata log | Not built. An idle cluster would commit for ever, and metadata that is rolled back would set it back under the logs. |
| **Each copy counts its uptime, and leaders pass ages on** | Chosen. |

## The rule

A record goes once it has been stored for `retention.ms` and its timestamp has expired, or once it has been stored for that plus `message.timestamp.after.max.ms`. An age is a sum of stretches of uptime that do not overlap,
on one broker after another. So it never exceeds the true time, whatever any wall clock says.

- **A leader sends ages before each piece that it feeds** (`storage/src/log/ages.rs`). Nothing is added to the path of a write: a batch that is passed on at once has no age. An arrival may so lie before the folder was made, which made the uptime signed. Its bytes are the same.
- **A copy's segments end where the original's do.** A segment is as young as its last record. If two could merge at each move, the oldest records would grow younger each time. This replaced the rule that closed segments by their timestamps.
- **A follower that is not trusted is told up to 32 ages of what it holds.** Otherwise a broker that was down for three days would delete nothing for three days once it led again.
- **Each partition of groups has a clock** (`groups/src/since.rs`), which its coordinator saves at each sweep while any group is unused. The ages of the log's own records would not do, since compaction merges all of them into one young segment.
  Nor would the time that one coordinator has watched: with a rolling restart each week, no offset would ever expire.
- **`retention.grace.ms` is off by default.** With it, a record's age on arrival is judged once, by the agreed date, and then grows by running time like any other. We first meant to go by the present date, as Kafka does.
  But then those who had set it would have lost their protection from leaps together with `leaps.rs`. As it is, the tests of leaps hold with their graces of 0 and 5 s.

`leaps.rs`, the date on record, `confirmed.date.ms` and the dating of old arrivals are gone. Their record, state and field of a snapshot still decode.

## What it costs

- A backfill stays for a whole retention, and an outage of all replicas delays deletion by its length. A crash loses up to 4 s of uptime.
- One small message for each piece that a lagging follower is fed, and one when an untrusted follower opens a session. Neither was measured.
- One record every ten minutes in each partition of groups that has an unused group. The entry of metadata every ten minutes is gone.
- The status no longer says that all clocks have leapt, and LogAppendTime follows them back.
- A broker that starts while most clocks agree on being over an hour behind refuses right timestamps, as Kafka does. It sees just what it would if the producer were ahead. A refusal loses nothing.
  One that was running still takes them, by the first date that it saw agreed.

## Tests that were replaced

| Test | Why it was wrong | Now |
|---|---|---|
| `open_bugs::clocks_wrong_together` | It set the grace to 0, only to shorten the wait. That now asks for Kafka's behaviour. | `ages::clocks_wrong_together`: the defaults, no waiver, and 360 s where it waited 60. |
| `deletion::nor_on_a_rebuilt_copy_until_an_operator_…` | The same, and it demanded deletion by a confirmed date. | `ages::nor_do_they_on_a_rebuilt_copy`, likewise. |
| Store: `age_goes_by_the_timestamp_…`, `records_without_a_timestamp_…` | They took the grace for granted. | The same figures with the grace given, and a twin under the defaults. |
| Store: `a_copy_that_was_sent_its_whole_log_at_once_…` | Its copy had timestamps and no source. | The same bounds, for a copy of a real log on a new store. |
| Faults: `a_backfill_is_kept_for_the_grace_period_…` | It made the grace pass by setting wall clocks. | That must now delete nothing, with or without a grace. A grace that has really passed must. |
| Faults: `a_group_that_was_deleted_while_its_coordinator_was_away_…` | It closed a segment by setting wall clocks. | It fills the segment. |
| API: `unused_offsets_expire_after_a_week_…`, and four tests that wait for compaction | Their time passed on the wall clock alone, or on one clock after the other. | It passes on both at once. |
| Four cases of leaps | They waited for the status to tell of the doubt. | They wait 8 s. `restart-ends-doubt-of-leap-back` is weaker: it allows the refusal above. |
| The unit tests of `leaps.rs`, of a leap on record, and of downtime between two agreed dates | Their code is gone. | The last demands the opposite. |

The simulator had excused early deletion by as much as a majority of clocks had been wrong, by 1.5 s more for tombstones and offsets, and for any backfill after the grace. By default it now allows 3 ms, and a fast monotonic clock's
gain only if that machine's wall clock was set meanwhile. A new fault sets all wall clocks at once.
