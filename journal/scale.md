# What stood in the way of 300 and 1,000 brokers

The results are in [docs/scale.md](../docs/scale.md). One-machine figures in the first three sections are from a shared machine with a load
average of about 100, so trust the bytes more than the seconds.

At 300 brokers and 40,000 partitions every coordination figure was met on the first try. The first run at 1,000 failed:
when the rack returned the controller changed twice, brokers went over 10 s without word of one, and copies were still missing when
the script gave up. (It gave up after 5 s without a change. It now waits until the copies are whole, and reports how long. It
fails beyond the goal of 20 s up to 300 brokers, and beyond 120 s above that, where there is no goal.)

## Everyone pulled from the voters

A counter on the router showed the new controller sending 55 MB in a failover at 300 brokers, for an entry of 0.7 MB
that the tree was meant to have it send 12 times. After a fence the voters tell every broker at once. Each then knew that a
voter was ahead, waited 50 ms for the push, and pulled from the voter: but a large entry takes longer than that to be applied
in each row. The simulator charges nothing for applying, so it never showed this.

Now only a nudge from the parent's neighbour starts the 50 ms, and the pull goes to that neighbour. Hearsay waits 10 µs
more for each partition in the cluster.

| 300 brokers, 60,000 partitions | Controller sends | A broker receives | New leaders |
|---|--:|--:|--:|
| Before | 55.5 MB | 1.6 MB | 0.71 s |
| After | 10.5 MB | 0.8 MB | 0.56 s |

At 1,000 on one machine the entry takes longer than even that wait, and the controller still sends 67 to 296 MB.

## Every broker applies every change

A rack's loss costs brokers × partitions in all, which is nothing to machines that work side by side and everything to one
that holds them all. A profile found two avoidable parts:

- The data thread looked up each changed partition again, to learn that it held no copy. The control thread now lists only
  the broker's own, while it has the partition in hand.
- An entry was decoded into a list larger than the image, and each record then searched for its topic and its page. Decoding
  as we go, with one search for a stretch, took 200,000 records from 72 to 36 ms (the best of eight, each).

Not built: passing an entry on before applying it. It needs the tree without the entry's outcome, and would save two
applications of about 10 ms at the target's size, where clients wait out a whole second.

## Repeated requests

By reading, not by measurement: a leader repeated each in-sync proposal every 300 ms, and a repeat also goes through the four
other voters. A controller that fell behind a returning rack could get all 200,000 five times over, three times a second. A proposal
that no write waits for is now repeated after 2 s.

With the first and third of these, 1,000 brokers passed: new leaders in 7.8 s. With the quicker decoding, 4.5 s (one run each). With the machine to itself
the return takes 14 s and 550 core-seconds, and the controller can still change during it. One such run failed, with brokers long without word of a
controller; we do not know why.

## The machines' network

On virtual machines a broker used 0.35 of a core, and the tunnels that carried its packets used 0.66. One tunnel thread
serves a machine, so that set the layout: two brokers to a machine, and 15,000 writes a second to a load machine.

We expected 20 peers a broker to keep replication frames full. At 5,000 writes a second a link carries one every 2 ms, so most
frames hold one. Three ways to fewer packets, on 30 brokers at 150,000 a second, 15 s each. Figures are of the median broker machine, and its
segments include the tunnel's own:

| `gather.max.us` | Peers | Readers pause | Segments sent a second | Its two brokers' cores | Tunnel | p50 | p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 20 | | 116,000 | 0.92 | 0.78 | 25 ms | 46 ms |
| 4,000 | 20 | | 81,000 | 0.67 | 0.64 | 28 ms | 52 ms |
| 4,000 | 8 | | 69,000 | 0.61 | 0.57 | 28 ms | 44 ms |
| 4,000 | 8 | 100 ms | 61,000 | 0.55 | 0.55 | 26 ms | 41 ms |

The p99s are within the noise of the hosts. The number of peers became a setting, `placement.peers`, and its default stays 20: with 8, the
heir of a dead broker leads 149 partitions where it led 141, and copies range from 393 to 423 a broker where they ranged from 398 to 404.

None of this touches a producer's request and its answer, and those are what saturate a load machine. A tenth of the size carried its load under
50 ms, and ten times the machines did not. By reasoning, a tunnel to 150 peers can merge fewer packets than one to 25, and among more machines
some are always starved by their hosts. Dropping slow followers does nothing for a slow leader, and Shoal does not move leaders off a slow machine.

We first blamed the cores, as machines were 97% busy. With three brokers on five cores, 73% busy, half the load still gave 103 ms. What settled it was a
`ping` between all machines throughout each run: it took 2 ms at a fifth of the load, and its slowest took 50 ms at half.

Cutting a rack off inside the tunnels took 2.3 s to reach every machine, and some tunnels stayed down after it. A packet filter on the rack's own
machines, set at an agreed moment, did it within 13 ms and broke none.

## The load generator

- Its producers shared what they knew of leaders. Each now has its own, and asks for it.
- A reader scanned its whole topic for every fetch, and set-up asked for each partition's end alone. Neither would do for
  topics of 40,000.
- A producer kept the connection of every look-up, so through the full-size faults a load machine went from 6,000 sockets to as
  many as 21,000. It now keeps three, and replaces each after eight answers. The same faults took a machine from 10,200 to 11,000.
- A partition that could not be read ended the run with an error, and so hid all else that the share knew. It is now a violation
  of its own kind, and everything that can be read is checked.
- The simulator gave broker 256 the address of broker 0, which failed every seed at 300 brokers.

## A survey in a verdict's way

A repair survey passes over every partition on the control thread. While many copies are being moved it takes up to 36 ms at 40,000 partitions and
236 ms at 200,000, and a verdict that arrives meanwhile waits. Cutting the survey into slices would need a plan kept between them, which repair
is designed not to have.

But a rack's verdict comes with notice: the controller's own witness finds the rack quiet some 150 ms before. No survey begins while that is so, for
2 s at most, since a rack may be silent to the controller alone. One that began before the notice, or a single broker's verdict, can still meet it. A test
holds the rule; the gain was not measured.
