# What stood in the way of 300 and 1,000 brokers

The results are in [scale-runs](scale-runs.md). One-machine figures in the first three sections are from a shared machine with a load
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
controller; [starved-voters](starved-voters.md) has what we found later.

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

## The kernel's share was fresh memory

In a failover at 1,000 brokers, two thirds of all CPU was the kernel's. A profile of the whole machine (`perf record -a -g`) showed what it did in the 4.6 s after the fence:

| Core-seconds after the fence | At 77ebcb7, in 4.6 s | Afterwards, in 2 s |
|---|--:|--:|
| Control threads: page faults | 62 | 25 |
| Control threads: our own code | 31 | 14 |
| Control threads: the rest of the kernel, mostly the network | 13 | 7 |
| Data threads | 28 | 14 |

The steady load alone takes about six cores of the data threads. Disks, threads, connections and gossip were small.

Two thirds of a fault went on the first write to the new page. By our count that is some 10 µs a page, far more than clearing it takes, so we believe that the virtual machine's host had to find
the page too. **On other machines these faults may cost much less.** But the pages were our doing:

- The data thread still reads the old image, so a broker copied all of it, at 72 bytes a partition. A topic of ten partitions took a block with room for 64.
- A relay copied the entry, of 3.3 MB, twice for each of its eight children: once into an envelope, and once to seal it.
- The log kept 2 MB, and the newest entry. So the next small entry dropped the rack's while it was still on its way, and whoever lacked it was sent a snapshot.

Children now share one envelope, a long frame is sealed where it lies, and the log keeps 24 bytes for each partition if that is more. We measured the first two only together with what follows.
Our first limit, 16 bytes, was just under the entry's size, and the profile above is of that build. A test holds the third; no run has shown its gain.

**Partitions stay encoded until they are read.** A page holds 32 as the log encodes them, in about 22 bytes each. A broker applies a change by copying its bytes into a new page, and looks only at whether
it holds a replica. It decodes a page when it is first asked for one of its partitions. No byte on a disk or the network has changed.

These are CPU milliseconds and page faults for a rack's loss, before and after. Each is the best of seven fresh processes on a busy machine, from a throwaway program. Applying includes unpacking the entry, and reading one broker's partitions.

| Brokers; topics × partitions | A broker applies | Its page faults | The controller decides and packs | and then applies |
|---|--:|--:|--:|--:|
| 300; 4,000 × 10 | 20.7, 5.1 | 5,599, 932 | 31.5, 24.1 | 12.4, 3.3 |
| 300; 400 × 100 | 8.4, 3.9 | 1,246, 637 | **17.8, 22.0** | 6.2, 2.8 |
| 1,000; 5 × 40,000 | 35.6, 15.3 | 4,466, 2,611 | **79.3, 99.7** | 26.9, 13.3 |

**The price** is that a new controller must decode every page before it decides, and that a snapshot is decoded and encoded again at both ends. There is also a second reader of a partition's encoding, written by hand
(`metadata/src/packed.rs`). Tests hold it to serde's, for random records and for every altered byte of one entry.

**Tried, and taken back:** waits before a pull that grow with the cluster, to 250 ms for a push and 1 s for an answer at 200,000 partitions. In one run the median broker had received the entry twice.
With the longer waits, control threads used 68 and 71 core-seconds, against 82 and 68 without. That shows no gain, and a stalled relay would have cost five times as long.

Not built, and so only reasoned:

- *A record that says only what differs,* at about a byte a partition. It would save most of what is left. But an older broker exits on a record that it does not know, so a rack's loss during
  an upgrade would end every broker that had yet to restart. Brokers would first have to tell the controller their versions.
- *A broker that keeps only its own partitions.* Any broker must answer Metadata for any topic, hand out a snapshot, and be fit to become a voter.
- *Editing the image in place.* The two threads would have to share a lock.
- *Unpacking the entry a piece at a time.* It would save 9 of the 25 core-seconds of faults, and needs an LZ4 decoder of our own.
- *Pages that point into the unpacked entry.* One page that never changes again would keep megabytes alive.

The total still grows with the square, and at 1,000 the machine is still full for two seconds after the fence, in the best run. Ten runs of ten will need the smaller record, or more cores.
