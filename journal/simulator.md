# The simulator

`crates/sim` runs the real control and data planes of 1 to 12 brokers in one thread, from a seed.

    cargo run -p shoal-sim --profile sim -- 0..2000     # a range, on every core; counts the faults of each kind
    cargo run -p shoal-sim --profile sim -- 17 --trace  # one seed, with faults, decisions and the brokers' logs
    cargo test -p shoal-sim                             # 100 seeds, the scripts, and one seed giving one trace

## Choices

- **Clients, faults and scripts are `async` tasks** on an executor of about a hundred lines. A pipelining producer or a
  fault with a beginning and an end reads in order that way, and scripts use the very calls that seeds do.
- **A seed draws 2 to 16 kinds of fault,** not all of them, so that some runs do one thing many times. Faults aim at
  leaders, in-sync replicas and the controller, and often strike within milliseconds of a write or a decision.
- **A disk job touches the disk when it ends.** If the process dies first, the job gets a random number of its calls in.
- **A failed sync behaves as on Linux:** the write stays readable and never becomes durable. It does not count as a
  forgetful disk, so the broker must cope with any number of them.
- **The 15 s are judged from the faults,** not from what brokers believe. The clock runs while a leader is down, paused,
  on a hung disk or cut from all its followers. It binds if, all that time, enough voters and a successor were well and
  reached each other, with at most 5% loss and 50 ms of added delay. "Prompt" is read as 5 s.
- **Some disks have sizes.** In 15% of the storms the load can fill them. Another 4% of the seeds are [about nothing else](room.md#in-the-simulator).
- **The checker also looks inside.** With clients' histories alone, 5 of 18 planted bugs got through 600 seeds: a bad
  replica shows only if it is elected next. We added the rule that every trusted replica holds all that clients know
  of, and blackouts in which one disk rolls back. Three of those five were then caught.
- **A missing record needs an excuse, judged from what clients sent:** its deletion was asked for, it may have been old
  enough by some broker's clock, enough bytes came after it, or its key has a later value. About half of all topics
  compact or have a limit. [An operator](settings-in-force.md) changes those limits, and the excuse must fit the ones in force.
- **Every offset commit carries a new offset,** so a read names the attempt that it saw. It may fall only to an attempt
  that got no answer, which like any request can arrive late. 15% of seeds have groups, whose topic makes a run slower.
- **Half the producers move on to a new leader** while the old one still owes them answers, as Java's does.

A seed costs about 80 ms of one core. A profile is flat: no function takes more than 5%.

## Bugs found

Seeds are of the code as it then was. Each bug has a script in `crates/sim/tests/regressions.rs`, and each script
was seen to fail with its fix undone.

| Bug | Seed | Caught by | Fix |
|---|--:|---|---|
| A deposed leader gave a latest offset below one already acknowledged | 526 | Offsets | ListOffsets confirms leadership first |
| That fix left a leader with a dead in-sync follower unable to answer | none | Reasoning | It has the controller commit a number, and answers once its image shows it |
| A wall clock that jumped a day expired producers, so a retry was stored twice | 147 | Idempotence | Producers expire by the monotonic clock |
| After a failed sync and a restart, the metadata log kept a hole that the next power cut exposed | 830 | Survival | Recovery writes its steps again |
| A damaged replica won an election by reports, could feed nobody, and so was never replaced | 4230 | Progress | It reports the damage, and loses the next election on purpose |
| No room for a journal overwrite counted as a failed disk | 5679 | Survival | It is retried, as on any full disk |
| A leader cut off from the controller alone could neither drop a follower nor resign | 15162 | New leader | Unheard requests also go through the other voters |
| A retry waited without limit on a new leader whose disk hung, or whose follower kept restarting | 15243, 36258 | Refusal | A write is refused by its own age |
| An idle leader whose disk hung, or that reached no follower, kept its partitions | 17784 | New leader | One small write and one ping a peer, every 4 s |

The last fix costs an idle broker that leads anything one sync every 4 s. The alternative was to start the 15 s at
the first write, which would have been a weaker promise.

With these fixes, a run from seed 0 was stopped after 73,000 seeds with one failure, which was the simulator's own: in seed
28774 its load kept asking for four copies after a drain had left three brokers. It now asks for one on each.

Two more came with retention and deletion:

- **A replica built after a deletion stored a retry twice.** It was told only which producers it could not know, and
  let those start anywhere. Now it is sent their remembered batches. 5,000 seeds of the load as it then was missed this; it was found by reading,
  and `tests/scripts/cleanup.rs` failed until the fix.
- **`retention.bytes` could keep less than it promised** (seeds 839 and 1311). It counted files' sizes, which include
  our framing and batches that a truncation had hidden. Now it counts batches, and a segment that was cut as none.
  The test is `batches_that_were_cut_off_do_not_count_towards_the_size`, in `crates/storage`.

Seeds 55819, 59021 and 79985 of a later run were the checker's own mistake. In each, no controller could be elected for over 15 s,
and a partition rightly had no leader. A tenth of a second after the majority returned, brokers that had been well all along
became voters, or trusted, and the checker took them for a majority of long standing. It now also requires that a majority
existed throughout the 15 s.

A later run of over 70,000 seeds, with producers that move on, found two more, and one mistake of its own:

- **A stored batch's retry was refused for good** (seed 64976). An old leader's last batches were remembered for five
  minutes by their timestamps, and that leader had stamped them with a clock five days slow. Now only their number
  bounds them. The test is `a_retry_is_recognised_whatever_the_timestamps_say`, in `crates/storage`.
- **A cancelled move left a partition without a leader for ever** (seed 30057). Its single copy had fallen behind an
  arrival. Cancelling made them count as two copies with one in sync, and after a restart the election waited for a
  second report. Now it counts as one copy, on its way back. The script is in `tests/regressions.rs`.
- **The simulator's producer had up to ten batches in flight to one broker** (seeds 8333, 49488, 70803, 71357). Having
  left some with an old leader, it followed a stale route back there and sent five more. The protocol allows five, so it
  now sends the earlier ones again first, as a client does that has lost its connection. No check changed.

## The checks can fail

`cargo xtask plant` shows that, bug by bug: see `planted-bugs.md`.

## Not covered

- Seeded producers write to one partition a request. No seed compacts the groups' topic.
- [heavy-modes](heavy-modes.md) lists the paths that no test takes.
- Nothing reads a follower's old segments, so damage there can stay unfound. The simulator then lets no other disk
  forget, and leaves that disk out of the audit. A real cluster has no such protection. Only after the storm do some seeds
  damage every copy of one partition, each in other records (`chaos/rot.rs`).
- The sockets, threads and handshakes of `crates/server` are not in it.

## The first 100,000 seeds

At commit `c366795`, 100,000 fresh seeds all passed at the first try: `cargo run -p shoal-sim --profile sim -- 1000000..1100000`.
They cover 267 hours of simulated time, 84 million acknowledged records and 2.6 million offset commits, with
5.6 million packets lost, 6.0 million doubled, 3.7 million unsynced writes lost or torn, and these faults:

| Fault | Times | Fault | Times |
|---|--:|---|--:|
| SIGTERM | 37,280 | Loss, delay and duplication | 54,560 |
| Clock rate | 18,590 | Metadata delayed | 36,710 |
| Connections reset | 18,593 | Pause | 55,287 |
| Crash | 74,078 | Pause of the data thread | 17,968 |
| Cut, a leader from its followers | 17,451 | Power cut during recovery | 18,510 |
| Cut, any split | 36,170 | Power cut of every machine, and one disk forgets | 37,988 |
| Cut, one broker | 54,460 | Power cut, a rack | 35,728 |
| Cut, one way | 36,464 | Power cut, every machine | 36,223 |
| Cut, racks | 36,549 | Power cut, one machine | 70,996 |
| Cut, two brokers | 35,935 | Reassignment | 24,989 |
| Drain of a voter | 7,067 | Records deleted | 21,899 |
| Election of preferred leaders | 14,046 | Rolled-back disk | 63,436 |
| Failed syncs | 37,188 | Slow disk | 37,180 |
| Flipped bit | 27,632 | Topic created and deleted | 17,218 |
| Freeze of a machine | 18,287 | Truncated file | 14,302 |
| Full disk | 36,879 | Wall clock jump | 17,974 |
| Hung disk | 36,418 | Wiped disk | 29,246 |
