# The followers' word

## The problem

Only the witnesses' verdict or a leader's own word could move a leader. The witnesses go by small datagrams, and the leader's word goes by TCP. So a
firewall that dropped only TCP, only UDP or only large packets stopped a partition for as long as it lasted, beside two healthy replicas and a controller.
The leader's own word also had three holes. Seven known bugs had this root.

## The rule

Every broker that holds a partition now pings its peers every 4 s, where only leaders did. An in-sync follower that has had no working link to its leader for
4 s tells the controller, twice a second. `controller/src/resignation.rs` treats that word as it treats a resignation, in three cases:

- Every in-sync follower that could confirm a write says so.
- One has said so for 5 s, and the leader could have dropped it. The leader's requests are then not getting through.
- One has said so for 5 s, the topic's minimum needs it, and another follower reaches both. That one then leads.

No word makes a replica trusted. If a follower is trusted, it succeeds. If none is, and two restarted ones serve with their own disks, the partition
gets a leaderless epoch and the usual election, which the old leader wins only if the others cannot do without it. Otherwise the leader stays.

## What a working link is

Silence is not enough. A link that loses only large packets carries its greetings, hangs at the first batch, and is made anew. So a link that follows
one that has ended is *on trial* until it has [answered](bugs/half-hung-link-passes-its-trial.md) at the age of 1 s, and the 4 s run on meanwhile.

Our first rule began a trial only after 4 s of silence. It passed in the simulator and failed on real processes, where the sender's kernel ends such a
connection after 3 s. The simulator's streams now end so too, and showed the same failure before the rule was changed.

## Tests

`sim/tests/scripts/lost_leaders.rs` cuts everything, TCP, UDP or large packets, in either direction or both. It does so around a leader without a vote, a
voter and the controller, and demands that no write waits for 15 s. The planted bug `followers-word-is-ignored` takes the rule out.

The seeded storms draw the same cuts: in one direction or both, around a broker, between a leader and one or all of its followers, and for UDP everywhere. One storm in twenty keeps such a cut throughout.
`sim/src/check/cuts.rs` fails a run in which a leader and an in-sync follower stay cut from each other for 15 s, while enough trusted replicas and voters are well. A loss of large packets counts while a link hangs for it and
the partition is written to. A cut of UDP excuses nothing. The check found [a leader that limped on](bugs/limping-leader.md). Of 1,500 further storms, nearly all with such a cut throughout, none failed it.

## An independent check

It ran real processes on a very busy machine. Writes were back within 2.3 to 7.9 s, and once 13.7 s, with large packets lost, TCP cut, 60% of TCP lost, or UDP blocked and then a crash or a pause.
No leader moved in a cluster that was well, through pauses of 2 s, 3% loss, blocked UDP, and a freeze of all brokers. It found two older faults that the rule had missed. Both now have scripts, and in its cases writes were back after 11 and 12 s:

- With UDP blocked, a leader whose write-ahead log hung kept its partition, since its links still answered. A leader now resigns once writes have waited 8 s for its disk alone.
- With `min.insync.replicas=3` and one link cut, the leader stayed although another replica reached both. That is the third case above.

It then found that [status hid a needed follower that was cut off](bugs/needed-follower-yet-healthy.md), and that a leader whose disk only crawls while UDP is blocked [stayed](bugs/udp-blocked.md).

## The cost, and the limits

- There is one new request, `ReportLostLeaders`, and no new record. A broker that leads nothing sends a ping to each peer every 4 s.
- It takes 5 to 9 s, and up to 5 s more if only one follower has lost the leader, or if the successors are giving way themselves.
- A broker that gave way gets its leaderships back after 30 s, if it is in sync. If its large packets are still lost, or its link to a needed follower is still cut, writes then stop for some seconds again.
- If both restarted followers have old disks, which is beyond the promises, the old leader's further records are set aside with an alarm.
- `shoal status` can say Healthy in the seconds before the leader moves.
