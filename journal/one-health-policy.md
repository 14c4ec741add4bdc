# One report of health, and one policy

## The problem

Each kind of illness had got a judge of its own, and word of it reached the controller in five ways.

| Evidence | Went as | Was judged by | Its rule for a common cause |
|---|---|---|---|
| A broker's own work is late | a field of its pongs, after hints | each witness, and then a jury | a stalled witness accuses nobody |
| A peer answers late | complaints to every voter | an account at each voter, and then the controller | too many are accused, or a rack |
| Clients keep it busy | a plea to every voter | that account | |
| Its writes all fail, or wait for its own disk | a resignation | the leader, and then the controller | no follower was late, or an old record of its lag |
| It has lost a leader | a list of partitions | the controller | no successor would do better |

No witness watches itself. So a useless controller had to be voted out before it could be demoted, and a bare majority of voters needed three functions more.
The leader's rule went by evidence on record that could be seconds old, and for some dice moved a leader although every disk crawled.

## The design

A `HealthReport` holds measurements: the broker's worst stall, its late peers, its lost peers, and whether its writes fail. `controller/src/health/mod.rs` opens with the
whole policy as a table of seven rows. The witnesses decide only who is dead.

| Question | Options | Choice |
|---|---|---|
| Who keeps the evidence? | Every voter, as before; or the controller. | The controller. An election costs at most one more wait of 3 s, which the 15 s allow. |
| How raw is a report? | Every answer's time; or only the peers that stand out. | Those that stand out, so the bucket of harm and the comparison with the median stay at the broker. Otherwise a cluster with distant zones would report for ever. |
| How does it travel? | UDP, TCP, or both. | Both. A broker without metadata has no TCP, and a follower that is cut off from a controller needs the detour through the voters. A serial number orders them. |
| Who stands for "the others" when a broker's own work is late? | All brokers; its partners; or the voters. | The voters, as before. By reasoning, idle brokers would always look well, and only voters use a metadata disk. |
| Does a leader that reaches no follower still resign? | Yes; or infer it from lost links. | Yes. It is Raft's check of the quorum, and a follower that talks but opens no session shows in no link. |

A pong still carries the stall, since an election and a fenced broker's return cannot wait for a controller. `isolation.rs` stays too: it judges nobody, and only sends clients away.

## What it removed

**The code did not shrink.** The 25 files concerned had 3,450 lines and 67 constants of time. They have 3,528 and 67, with [three new rules](slowest-waits.md).

Gone are four of five kinds of verdict, two of a witness's grades, two datagrams and a request, the leader's two rules of blame, and the record that updated a lag's evidence.
A controller can now demote itself, and then steps aside.

| Longest time without an acknowledgement, in the four scripts of `droughts.rs` | |
|---|--:|
| Before | 6.3, 8.1, 9.9, 10.7 s |
| After | 6.9, 7.2, 8.7, 10.8 s |

## What went wrong

- **Reports first went to the controller alone.** Its successor then knew nothing of it, and a stalled controller held its partitions for over 1.1 s. Having the data thread repeat itself at a change of
  controller mended that for five dice of seven. Now every voter keeps the last 250 ms of reports, unread, and hands them over if it is elected.
- **Agreement was first to be counted at each complaint, as before.** With reports after 40 ms, the loss of a rack of 100 would by our estimate cost the controller 100 ms of sorting, just before its fence. A report now names
  one more peer than may be out, and the controller counts once for each decision.

## Not known

No cluster of more than 18 brokers has run it under load. Only hung disks were simulated among 300.
