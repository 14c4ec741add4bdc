# What stood in the way of 300 and 1,000 brokers

The results are in [docs/scale.md](../docs/scale.md). One-machine figures here are from a shared machine with a load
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

At 1,000 on one machine the entry takes longer than even that wait, and the controller still sends 67 to 154 MB.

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

With the first and third of these, 1,000 brokers passed: new leaders in 7.8 s. With the quicker decoding, 4.5 s (one run each). The return still
takes 30 s and about 950 core-seconds, and the controller can still change during it.

## The machines' network

On virtual machines a broker used 0.35 of a core, and the tunnels that carried its packets used 0.66. One tunnel thread
serves a machine, so that set the layout: two brokers to a machine, and 15,000 writes a second to a load machine.

We expected 20 peers a broker to keep replication frames full. At 5,000 writes a second a link carries one every 2 ms, so most
frames hold one. Letting work gather for 4 ms in place of 1 saved the load machines 14% of their packets, and cost 3.6 ms of the median
wait. Fewer peers should do more, and was not tried.

A tenth of the size carried its load at a p99 near 30 ms, and ten times the machines did not. Of 150, 24 lost over a tenth of a core to
their hosts. A write touches three machines, so by reasoning four writes in ten met one of those. Dropping slow followers, which
kept 11% of partitions short of a copy, does nothing for a slow leader. Shoal does not move leaders off a slow machine.

## The load generator

- Its producers shared what they knew of leaders. Each now has its own, and asks for it.
- A reader scanned its whole topic for every fetch, and set-up asked for each partition's end alone. Neither would do for
  topics of 40,000.
- Still wrong: a producer keeps the connection of every look-up, so through the full-size faults a load machine went from
  6,000 sockets to as many as 21,000.
- The simulator gave broker 256 the address of broker 0, which failed every seed at 300 brokers.

## Left alone

A repair survey can hold up a verdict by 40 ms at 40,000 partitions and 240 ms at 200,000. Surveys run only after a change, and
take a small share of the time then.
