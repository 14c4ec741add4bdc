# Floating addresses

## The problem

Shoal has new leaders 0.25 s after a rack loses power, but a Java producer with stock settings waits out its request time-out on the
dead broker. In the yardstick's rack loss that made the p99 25 s. [Nothing in the protocol](telling-clients.md) reaches a client that is waiting.
TCP does: if a survivor has the dead broker's address, its kernel answers the client's next packet with a reset.

A rough trial settled three things. The survivor must *refuse* connections there, because serving them made Java consumers throw when a
broker of another id answered. Retransmissions back off, so a late takeover costs up to double. And the hard part is giving the address back:
when each broker chose heirs for itself, a write failed and topics stayed unreachable after the rack returned, probably because an heir took the route
of a broker that was starting.

## What we assume of the network

Only that an address's packets go to the machine that added it last. A `remove` restores nothing, and a hook may fail, hang, or take effect
after its broker has died. There is no way to ask who has the route, and no way to make an `add` conditional. So no protocol can rule out a
late `add`. It can wait for those that it knows of, and undo the rest.

## The options

| Design | Why not |
|---|---|
| Each broker chooses heirs from gossip | This was the trial that failed. Two brokers may disagree, and nothing orders an heir against a returning owner. |
| Every holder repeats `add` twice a second | The trial's second run did this and was clean, with a p99 of 35 ms and a longest wait of 1.0 s. But it is 600 hooks a second at 300 brokers with nothing wrong, and a fenced broker that still runs fights its heir for ever. |
| The owner adds and registers, and the heir removes when it sees that | An heir's slow `add` lands after the owner is advertised. We did not build it, but the planted bug `owner-does-not-await-its-heir` is much the same, and seed 71 caught it. |
| The heir lets go first, and only then does the owner add | It is safe, but nobody answers at the address for the length of two hooks and a commit, and a client that bootstraps from it then waits a second for its SYN to be sent again. |
| **The owner adds at once, and again when the heir has let go** | Chosen. |

## The design

The metadata has a record for each address: the run that holds it, the runs that held it and have not reported its removal, and an epoch.

- **The entry that fences a broker names its heir.** Every decision of the controller ends by settling the addresses, so no path can forget to.
  Heirs are spread evenly, and come from another rack if they can.
- **The holder is a run, and not a broker's id.** An incarnation is random, so an image that names it is newer than the process. A restarted heir
  therefore cannot act on the old metadata on its disk, and a new broker with a mistaken flag cannot take a live broker's address.
  The price is one more commit at each start.
- **A returning broker claims its address before it registers.** It adds the address, waits until the heir has reported its removal, adds it again in the
  epoch which that report began, and names the epoch in its claim. The controller admits it only if that epoch is still current.
  A claim that is not repeated for 2 s lapses, and an heir is named again.
- **A holder repeats `add` after 0.5, 1, 2 and up to every 30 s,** but only while it hears a controller. That undoes a late `add` by a dead broker,
  and a broker that is cut off does not fight its heir.
- **Without a hook, addresses are leased.** The kernel takes a lifetime with each address, so the machine of a killed heir stops answering ARP
  after 10 s with no help from anyone. A broker without a controller renews its own address but does not announce it. We did not give the example hook
  a lifetime, because hooks are not run without a controller, and every broker would lose its address while its partitions still took writes.
- **A broker that stops cleanly keeps its address for a second,** or the heir would reset the connections on which it is answering its last requests.

Two choices cost availability, on purpose. A broker whose `add` fails stays out of service, since it would otherwise lead partitions that no client can reach.
And a broker without `CAP_NET_RAW` does not start: it could add addresses, but until the neighbours' caches expired they would do nothing, and nobody would
notice before the day of the power cut.

## The numbers

The yardstick's `rack-loss-stock` on a quiet machine of 32 cores, with a warm-up of 20 s in place of 60: nine brokers, 45,000 messages a second, stock
Java clients, and the controller's rack dark for 45 s of the minute. These are all the runs that we made at full load. They came before the first three
changes under "What we got wrong", and were not in turn with the old version, whose p99 was 25 s in an earlier series.

| Run | p99, ms | Longest, ms | Read p99, ms | Failed writes, violations | From the fence to the last heir's `add`, ms |
|---|--:|--:|--:|--:|--:|
| 1 | 61 | 859 | 77 | 0, 0 | 16 |
| 2 | 48 | 836 | 56 | 0, 0 | 17 |
| 3 | 66 | 1,056 | 97 | 0, 0 | 15 |

When the rack returned, the owner's `add` ended up to 80 ms after its heir's `remove`, in the parts of the logs that we read. Nobody answers at the address in between.

## What we got wrong

- **We opened the floating port when the broker heard that it was registered.** But the controller advertises it a moment sooner, and a client that came then was
  refused. The fault tests passed at first, and failed on a busy machine. The simulator could not see it, since its clients do not travel by the routes. The port now opens with the
  first `add`, and the kernel queues whoever comes early. A test with a delay of 100 ms between brokers failed on the old code at its first run.
- **We thought that a restarted heir need only remove what it had left.** Its last run's hook may still be running, and add the address after that. The first 2,000 seeds
  missed this, and two of the next 6,000 found it. A `remove` in the first 10 s of a run is now repeated, and the old run stays on record until then, in case the new run dies too.
  An orphaned hook that takes longer still leaves the address on that machine, though not the route. Under systemd or in a container, a broker's hooks die with it.
- **We struck a broker from the former holders when it was removed from the cluster.** One more of those seeds drained a killed heir, which then rejoined with the
  address still on its machine. The record now stays, within bounds of 64 former holders an address and 256 addresses without an owner.
- **A failure counted for 30 s, as long as the pause between repeats.** A hook that stayed broken would have looked mended twice a minute, with two events each time.

## An operator's mistakes

An independent check gave a broker the router's address. It took it, which cut the clients off from every broker, and when it was stopped an heir went on
holding it. The check also deleted a broker's interface and made it again. The broker had kept the interface's index, never got its address back, and kept
its leaders. We had tested hooks that fail, but never a person who does.

| Question | Options | Choice |
|---|---|---|
| When to probe? | Before every `add`, as RFC 5227 has it. Or only for an address that the broker does not own yet. | The second. A probe takes 450 ms, which would triple a failover, and a returning owner would find its own heir. The broker decides once an image names its run as the holder, because an older image could hide a retirement. |
| How? | Packets of our own, for ARP and for neighbour discovery. Or a TCP connect, and then a look at the kernel's neighbour table. | The second is one piece of code for both IP versions, and its first half works with a hook too. |
| Whose is a dead broker's address? | Anyone's, as it was. Or its owner's, until an operator retires it. | The second. Under the first, a broker with a copied flag waited quietly, and took the address at the owner's next restart. |
| What of a broker that has lost its address? | Demote it, or fence it. | Fence it. A demoted broker is still advertised and has no heir, so its clients would wait out their time-outs. The price is that it leaves its ISRs, although it could still copy. |
| What counts as lost? | A failed `add`. Or a look at the machine, at each checkup. | The look, which is one socket that is bound and closed. A cloud's interface can fail for every hook at once, and must not get every broker fenced. |

The simulator now makes these mistakes. Its check of the 15 s had been off for every broker while any hook was unwell. With only the broker concerned excused, seed 1047 showed a
fault that had been there from the start: a broker that restarted, could not add its address, and was elected controller kept the leaders of its last run for ever, because no witness
watches itself. A controller that has not registered now fences its own last run.

At first a lost address was judged like any other stall, by a majority of the witnesses. That never fenced the controller, and seed 8525 showed that it fenced no voter while a second of three was
away. A jury guards against a witness's own trouble, and a broker that says its address is gone is not guessing. So the controller now takes its word. Seed 6246 found a claimant that took an address whose
rightful machine had registered after the claim, and had then lost power between two probes.

## Planted bugs

Each was tried with the scripts and the first 400 seeds, or with its fault test.

| Bug | Caught by |
|---|---|
| `fence-names-no-heir`, `owner-awaits-its-heir-for-ever`, `cut-off-broker-repeats-its-add` | scripts only |
| `owner-is-admitted-before-its-add`, `owner-does-not-await-its-heir`, `add-is-never-repeated`, `restarted-heir-removes-nothing` | scripts and seeds |
| `release-keeps-the-epoch` | one seed |
| `holder-is-an-id` | at first nothing; now seeds, since the simulator checks every `add` against the broker's own image |
| `dead-heir-keeps-the-address` | at first nothing, since each story healed before it was checked; now a script |
| `new-address-is-not-probed`, `lost-address-is-no-stall`, `controller-spares-its-last-run` | scripts and seeds |
| `real-tickles-wait-for-the-dead`, `real-address-is-not-announced`, `real-address-has-no-lease`, `real-hook-is-never-killed` | fault tests |

## Not tried

A real switch, or a cloud's interface for moving addresses. A routing daemon was tried once, by an independent check. The segment and the router of the tests are programs, though the hosts' kernels are real.
A rack of 100 brokers has died only in a test of the controller, one of 20 in the simulator, and one of 3 among real processes.
