# Founding a cluster

Every broker has the same command line on every start, and two clusters must never come of one join list.

## Founding is a command

**The problem.** At first the broker at the lowest join address founded by itself, after listening for a second (five if the list had names), and once every
address had answered that it knew of no cluster. Members kept calling the join addresses, so wiped seeds usually heard of their cluster in time. But
an empty seed sees the same at a first start as after a wipe behind a cut, so each timer only moved the fault: [wiped-seeds-found-again](bugs/wiped-seeds-found-again.md),
[seed-is-replaced](bugs/seed-is-replaced.md). The plainest form needs no cut at all. Three seeds that boot before their disks are mounted founded an empty cluster, and called it Healthy
(the case `seeds-wait-for-init`). We had called this impossible to fix, because we read the requirements as forbidding any step but the start. They only forbid a separate service.

| Option | |
|---|---|
| Listen for longer | Any cut or resolver that outlasts the timer defeats it. |
| Pin the id after the founding | Safe, but only for those who do it. It stays, against a command that is run by mistake. |
| Format each folder, as Kafka does | A step for every broker and every replaced disk, which then ends up in a start script. |
| A `--found` flag on one broker | It stays in the unit file, and founds again after a wipe. |
| **A command to the running seeds** | One step in a cluster's life, and nothing of it stays behind. Chosen. |

**How.** `shoal init` connects to the peer ports, on a lane of its own, so the secret is its credential and it works before there are users. It asks each broker for a report. If one is
a member, it is done. If one has a pinned id, or logs or ruins of a cluster, it refuses. Otherwise it tells the seed with the lowest advertised address to found, and names the run of every seed.
That seed asks its join addresses again, and founds only if exactly those runs answer that they know of no cluster. So a command that was held up does nothing once any seed has
restarted, and two commands choose the same founder. The choice is one function (`quorum/src/operator.rs`), which the command, the simulator and the other rigs share. The founder syncs the first state, which names up to five seeds as voters, before it says a word about it.

Gone are both listening times, the age limit of an answer, and the ten seconds for which another cluster's call prevented a founding.

**A broker without `--join`** still founds by itself, whenever its folder is empty. If others could join it, wiping it would found a second cluster, so it now takes nobody in, and tells them why.
One that already knows other brokers goes on as before. We did not extend this to a `--join` that names only its own broker: a single seed is an ordinary way to begin, and it waits for the command like any other. What that leaves is
[a limit](bugs/cluster-of-one-returns-with-its-flags.md).

**Cost.** One command, and one restart of a cluster of one that is to grow. A list with names is founded up to 5 s sooner.

**Tests that changed.** Every rig runs the command once. `a_broker_without_a_join_list_is_a_cluster_of_one_that_others_can_join` demanded what is now forbidden: it goes on to restart the broker with a list, and then demands the same.
`a_seed_that_is_replaced_under_its_name_rejoins` lets the resolvers lag by 60 s in place of 2. `a_cluster_that_has_stopped_calling_keeps_nobody_from_founding` and the case `pinned-id-dead-end` run the command where they waited for a founding.

## Earlier decisions that stand

**No nonces.** The design had each founder store a nonce, so that after a power cut in mid-founding the others could tell
that they had never voted. That turned out to be needless: a founder that missed the founding is a voter with an empty
disk, which is handled anyway. A test cuts the power at each of 65 milliseconds around the founding.

**Wiped seeds.** Members keep calling the join addresses, every 0.4 s in a small cluster and less often in a large one, since a wiped seed knows nobody else.

**A folder of another cluster** stops its broker only if most join addresses answer for another cluster and it has met
no member of its own. Stopping at the first foreign answer would let one misplaced seed stop the brokers that call it.

**A second process with the same id** was at first ignored as an echo of ourselves, and so waited for good when it joined
through its namesake. Now the one that is not registered exits, and no other process displaces a voter that still answers.
