# A slow network costs time, and nothing else

## The problem

An independent check of 0.5.0 put brokers on wires with delays. Above a round trip of 500 ms [no controller was ever elected](bugs/idle-voters-cannot-elect.md). Above 200 ms with TLS [a restarted broker never caught up](bugs/restarted-broker-is-never-linked.md).
With a median of 60 ms and a p99 of 900 [the controller changed every half minute](bugs/long-tail-is-not-calm.md). [The runs at full size](where-the-time-goes.md) had had such round trips, and nobody had traced what they did.

All had one shape: a fixed wait, after which the attempt was thrown away and the next got the same wait.

## Dials

`node/src/peers` decides when to connect, for the server and the simulator alike. A dial begins an attempt every 500 ms for as long as it is wanted, gives each 3 s, and goes on with the first that connects. Each stage of the handshake then has 5 s.
A second dial of the same broker and lane joins the first.

These times are fixed and long, and do not follow the measured round trip. A broker that has just started has measured nothing, and a long time-out costs nothing once fresh attempts do not wait for it.

## One round trip

`membership` measures it, and the quorum, the driver and the deciders are told. On a network under 10 ms with no spike over 50 ms it is zero, so nothing there has changed.

| Reading | Is | Is added to |
|---|---|---|
| `usual` | the median over the eight peers timed last, less 10 ms | repeats of trials, pulls, calls, proposals and read indexes; the stagger of candidates; what a follower may lag |
| `longest` | twice the longest spike of the last 30 to 60 s that two peers have had, or 20 times `usual`; 2 s at most | every silence that leads to an election, a fence or a broken connection; lateness that is held against nobody |
| `of_an_answer` | that, or 30 times `usual` ([why](packets-follow-records.md#what-went-wrong)) | such lateness, since 0.5.0 |

Voters time their pings. The others time SWIM's pings and their questions for the date, so no new bytes are sent. `base/src/failover.rs` asserts the order, and that an election and a fence at 1 s fit into the 15 s.

| Option | |
|---|---|
| Only remember spikes | Not built. The first spike looks like a dead controller. In the check's weather the longest so far doubles about three times, and one time in nine that falls on the controller. |
| Expect spikes of 20 times the usual everywhere | At 80 ms a lost rack took 1.5 s to notice, where a test allows 1 s. A rack now expects six times, and a dark rack counts as the loss of its voters. |
| Count every late pong as a spike | Wrong. Brokers that start slowly, or stall, made a rack's loss on a quick network take 950 ms in place of 250. A spike counts only if the peer's kernel was silent too, or a later pong has overtaken it. |
| Discard pongs after any accepted TCP probe | Wrong. On a slow network the probes' answers and the pongs are interleaved, so a jump to 550 ms was learnt late, and a broker was sidelined for it. |
| Let the controller excuse all lateness by its own measure | Wrong. A controller with a narrow link finds every peer slow, and so excused itself for 4.8 s. Its own lateness now counts if the reporter finds the others prompt. "Prompt" is under 20 ms. With the usual round trip, or a quarter of it, the long tail sidelined the controller once or twice in 150 s, since its own spike raises that. |
| Double every repeat from the round trip | Not done for registrations, resignations, claims and health reports. Their receivers believe them for a fixed 0.5 to 2.5 s, so slower repeats would break them. |

## In the simulator

`Setup::trips_to_connect` makes control messages wait for a connection, whose handshake needs a turn of each control thread at every step. A connection breaks when its bytes go unacknowledged. `Setup::input_cost` charges each input of a control thread.
Every seed has three or five trips. Scripts have none unless they ask, so that their timings stay as they were. Seeds draw round trips of up to 1 s, and the check of liveness no longer excuses those, nor voters that wait up to 500 ms for each turn.

The first script found a cause that neither the check nor we had read: a new link was hung up on for the silence of the last one.

These are seconds until every partition has committed two more writes, with five trips to connect, on 3 to 12 brokers. They include a writer's own time-out of 4 s.

| Round trip | The controller's rack is lost | Whole after its return | All are cut off for 5 s, from the end of that |
|--:|--:|--:|--:|
| 250 ms | 4.8 to 8.6 | 5 | 3.6 |
| 550 ms | 8.6 to 9.1 | 11 | 6.8 |
| 1,000 ms | 11.8 to 13.9 | 20 | 11.2 |

## Who gets a core, and a bounded turn

The data thread makes itself 3 steps nicer, and its I/O threads, deciders and disk threads inherit that. Background threads go from 5 to 8. The control thread keeps the niceness of the process, so it has twice their weight and needs no privilege.
We chose a small step, since a busy client in the same cgroup gains on the data threads by as much. **Neither the gain nor that cost has been measured:** the machine had a load of over 100 throughout.

At full size one turn had 21,511 inputs, and the controller lost its office. A turn now handles 256 letters that no election, fence or registration depends on, and the rest wait (`node/src/control/backlog.rs`).
They are still read and decoded at once, and reports that come as datagrams are not put off. So the turn is shorter under a flood, and not strictly bounded. The simulator charges for inputs that are put off too, so no script shows the gain.

## A frozen rack, and a dark one

We looked for evidence that tells them apart within 200 ms, and found none that a broker has. Both ignore pings, TCP probes and ARP, since one kernel answers all three. A switch notices a dead port, but tells no host.
A router's "host unreachable" follows its own ARP time-out of seconds, for both. So [the bug](bugs/frozen-rack-loses-leaders.md) stays open. Nothing new was measured for it.

## What is left

- Voters whose every turn takes seconds [still elect nobody](bugs/no-controller-unexplained.md).
- A controller whose own link is slow keeps its leaders if other brokers' answers take over 20 ms and its own under 2 s.
- A link's limit on unacknowledged bytes follows the round trip only as of when the link was made.
- A rack that alone is far away stretches elections, but not what its followers may lag. It is treated as slow.
