# A rack's return: register together, copy at what writers can bear, and rejoin link by link

**The problem.** [At full size](where-the-time-goes.md), half of a returned rack was in sync after 10.6 s and 90% after 17.4. The goals are 2 and 4 s, and writers must not wait longer for it.
Catching up had since been made to [yield to live writes](admission-by-delivery.md), and nobody had timed that.

**Those goals are missed in our model, and nothing here has run at full size.** With a round trip of 50 ms the return takes 2.2 s where links have room, and 4.4 s where they have not. On a network that wanders it takes 3.5 s, as before.

## The method

The simulator plays it, since the one machine was too busy to time anything. `bd93f6143` has the script, a switch for each change, and a mark at each step. Later commits have none of that.

- **The copy:** nine brokers with two deciders and 120 logs each. Each link has 20 logs that have missed about 300 KB, as at full size. So that a broker's bounds bite as they would there, its memory, its least rate and its uplink are 0.3 of the real ones.
  A *roomy* uplink stands for 100 MB a second, and a *tight* one for 33.
- **The network** has a round trip of 50 ms, and three of those for a connection. Where it *wanders*, each machine's delay is drawn anew four times a second, and a calm write's p99 is about 400 ms.
- **The registrations:** 300 brokers with 2,000 empty partitions, on a wandering network of 100 ms.

Figures are means of three or four seeds. The simulator charges 50 µs for an input of a control thread, and nothing for a packet, a pass over the image or a data thread's work.

## Where the time went

One seed, roomy and wandering, before any change. Times are from the start of the processes.

| | Half | Last | Round trips |
|---|--:|--:|---|
| Registered | 0.36 s | 1.04 s | About ten: three to connect, three for the answer's own connection, and the pull, the request, its commit and its spreading |
| Links are up, and sessions open | 0.58 s | 1.3 s | Four or five, for all logs of a link together |
| **The log has been sent to its end** | **1.8 s** | **4.3 s** | |
| The leader has vouched | 1.9 s | 4.3 s | None or one |
| A broker has all its replicas in the ISR | 4.2 s | 4.4 s | One or two. In all, 121 requests and 44 entries for 360 partitions |

No step takes a round trip or an entry for each partition. The copy is the largest, and a broker is whole only once its slowest link is done.
A surviving leader sends 60 MB at full size, and its least rate is 21 MB a second. So 2.9 s is the time for any network on which writers feel the copy.

## What was wrong with the pace

**Our wrong guess** was that it crawled. On a tight link it did the opposite. It fell to its least rate, at once took the waits that it then saw for the usual ones, and climbed on its own queue to twice the link's rate. Writes of 80 ms took a second.
The window did not stop that: it had grown to four times what the pace let fly, and shrank from there. On a roomy link, the pace took each replica that rejoined for harm, since a write then needs one and a half round trips in place of one.

| Change | Measured on | Without | With |
|---|---|--:|--:|
| A late answer cuts the window to what is in flight | Tight: writers' p99 | 976 ms | 814 |
| Harm is not learnt as usual until it has lasted for 3 s, and the rate rises more slowly where writes take long | The same | 814 | 575 |
| Writes that need one follower and those that need two have their own usual waits | Roomy: half are whole | 2.35 s | 2.09 |
| What one usual interval in eight exceeds anyway is tolerated | Roomy, wandering, six seeds: half; writers' p99 | 3.90 s; 459 ms | 3.57; 490 |
| The window allows for how long writes waited before | The same at 150 ms: the last is whole; in the worst seed | 6.8; 8.1 s | 6.2; 6.7 |
| … and its cost | Tight, wandering: half; writers' p99 | 4.6 s; 701 ms | 5.1; 826 |
| The replicas of a new link join only once it has drained, or after 10 s | Roomy: the controller's inputs; half are whole | 1,733; 2.05 s | 1,644; 2.09 |
| A transfer's first connection is made while its offer travels | Not measured alone | | One round trip less |

Each row was measured on the changes that had been made by then. Where the network wanders, a p99 differs twofold between seeds, so those rows are weak.
Joining link by link is meant for a follower whose disk and threads are busy with the copy, which the simulator does not model. There it gained nothing.

| All together | Half are whole | Writers' p99 in the first 6 s | In the calm |
|---|--:|--:|--:|
| Roomy | 2.82 → 2.17 s | 166 → 135 ms | 82 |
| Tight | 4.13 → 4.37 s | 976 → 575 ms | 82 |
| Roomy, wandering | 3.54 → 3.46 s | 425 → 457 ms | 400 |
| Tight, wandering | 4.30 → 5.13 s | 933 → 826 ms | 440 to 530 |
| Roomy, wandering at 150 ms | 6.9 → 5.5 s | 1,141 → 1,105 ms | 1,000 |

**The cost** is in the tight rows: the rack returns later, so that writers wait less. Waits that grow for another reason hold a rebuild at its least rate for 3 s, where it was half a second. If they are only a little longer, that can last a minute.
After these runs, the 3 s came to count from the last harmless interval, and no longer from the fall to the least rate.

Twelve real brokers behind a switch with 50 ms ran twice in turn, on a machine with a load of 40 to 65. The last was whole after 2.9 and 3.7 s before, and 3.0 and 4.4 s after. That shows only that the model's order is right.

| Tried, and left out | Why |
|---|---|
| Twice the least rate | 0.35 to 0.55 s sooner. But nothing else then protects writers from a full disk or processor, and we could not measure those. |
| Half the first rate | Tight: a p99 of 405 ms in place of 575. Roomy: 0.4 s later, and 201 ms in place of 135. |
| A fall of at most half in an interval | No gain |

## The controller

Each entry with a registration costs a pass over all partitions, and gives most brokers another parent in the tree, and so a new connection. At full size the controller's thread ran or waited for a core for 98% of the return.
We take that for what held registrations for 4.7 s, and have not shown it. In the simulator none waited that long.

| 100 of 300 brokers return | Events, mostly of registrations | All entries | New connections | Control messages | Half; 90% are registered |
|---|--:|--:|--:|--:|--:|
| Each registration at once | 20 | 45 | 11,122 | 60,519 | 1.13; 1.75 s |
| The first waits for up to 120 ms | 10 | 41 | 9,955 | 58,337 | 1.11; 1.74 s |
| **For up to 300 ms** | **8** | **35** | **9,581** | **54,475** | **1.26; 1.78 s** |

It is not one entry, since brokers arrive over a second, and none should wait for the last. Three kinds of repeat were thinned out too:

- A message that still waits for its connection is not queued again. The controller got 571 calls in place of 1,370.
- The pause between repeats of a registration doubles, up to 800 ms. That changed no count here, where a controller keeps up.
- On a congested network every broker told all voters ten times a second that it has a queue. From 50 brokers on, that is stretched, up to 600 ms. At full size it makes 500 reports a second of 3,000, by arithmetic.
  At first every cluster got the 600 ms, and two scripts failed. We take that for their dice: `any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write` passed with twelve others, and
  `a_long_tail_of_round_trips_causes_no_election_and_costs_no_copy` fails with one of six without any change, at a first spike that nothing has announced.

## What stands in the way

- **Fifteen round trips pass before the first byte is copied.** Three would go if an answer could use the connection of its question.
- **The least rate.** Where writers feel the copy, it takes 2.9 s at 1.5 million records a second, and 8 s at 4.5 million.
- **A controller's turn is not strictly bounded.** It works on 256 routine letters or 64 KB of them, and decodes all that have come.
- [A follower that stays out while links are full](bugs/follower-stays-out-while-links-are-full.md) had other causes.
