# Spreading the metadata log

Every broker needs every entry. The most urgent is also the largest, and is made just as a third of the brokers have died.
Measured on one core, in a release build on a busy machine: 40,000 partition changes pack into 436 KB in 6 to 13 ms, and
take 13 to 23 ms to unpack and apply.

We built only the last of these; the objections to the others are reasoning.

- *Every broker a Raft learner, or fetching from the leader:* 130 MB from one machine at 300 brokers.
- *A fixed tree:* the rack that died holds a third of the relays, and their subtrees wait for a timeout.
- *Gossip alone:* several rounds, each a timer.
- **A tree worked out from the state after the entry.** The dead are not in it. Voters are the top row and each broker
  has eight children, so 1,000 brokers are three hops from a voter. The price is that each hop applies before it passes on.

A relay may also stall without being fenced. So its neighbour tells its children that the entry exists, and they pull it
after 50 ms (from anyone else, [later](scale.md)). A push repeats up to three small entries before it, because the new controller's first entry went down the
old tree. Fenced and unregistered brokers are outside the tree, and ask around. Only voters keep the log on disk.

The controller's pulse takes the same tree once a second. A broker names no controller 3.5 s after the last new one.

Simulated, with messages of 0.5 to 1.5 ms. The simulation charges nothing for size or for applying, so add the times
above for each hop.

| | |
|---|---|
| From commit of a rack's fencing until every survivor has it: 9, 300, 1,000 brokers | 2, 4, 5 ms |
| The same at 300 with a voter and two relays below stalled | 107 ms |
| Copies of an entry that the leader sends | 12 |
| Messages a second from an idle broker of 300; from the leader | 2.5; 56 |
