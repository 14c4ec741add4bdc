# Founding a cluster

Every broker has the same command line on every start, so it must work out whether to found or to join, and two
clusters must never come of one join list.

**One founder.** Only the broker at the lowest join address founds: after listening for a second, and once every address
has freshly answered that it knows of no cluster. It syncs the first state, which names up to five founders as voters,
before it says a word about it. Everybody else joins the first cluster they hear of.

**No nonces.** The design had each founder store a nonce, so that after a power cut in mid-founding the others could tell
that they had never voted. That turned out to be needless: a founder that missed the founding is a voter with an empty
disk, which is handled anyway. A test cuts the power at each of 65 milliseconds around the founding.

**Wiped seeds.** Members keep calling the join addresses, every 0.4 s in a small cluster and less often in a large one,
so a seed hears some twenty to forty calls within its second of listening (by arithmetic). That is a matter of timing: seeds that are all
wiped *and* cut off found a second cluster. A broker with a pinned id never founds, and is the only safe answer to that.

**A folder of another cluster** stops its broker only if most join addresses answer for another cluster and it has met
no member of its own. Stopping at the first foreign answer would let one misplaced seed stop the brokers that call it.

**A second process with the same id** was at first ignored as an echo of ourselves, and so waited for good when it joined
through its namesake. Now the one that is not registered exits, and no other process displaces a voter that still answers.
