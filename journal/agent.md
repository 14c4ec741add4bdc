# An agent on the clients' machines

## The problem

[Floating addresses](floating-addresses.md) free stock clients from a dead broker, but no address floats between a cloud's zones. There, a dead machine cost Java 30 s and
librdkafka 61 s, as with Kafka. [The proxy](telling-clients.md) works, at the price of carrying every byte.

## The options

An independent check of 0.4.0 tried these in Python, with nine brokers and 84 stock clients of four libraries. The cells are the longest wait of any client when a rack lost power.

| Design | Runs | Longest wait | |
|---|--:|--:|---|
| Nothing | 4 | 77 s | |
| Hang up once, and answer Metadata with `REBOOTSTRAP_REQUIRED` | 8 | 54 s | 30 of 54 Java producers waited 20 s or more, and consumers lost by it. |
| Only reject packets, with nftables | 1 | over 49 s | A consumer in a long poll sends nothing. |
| Only close sockets, with `SOCK_DESTROY` every 50 ms | 2 | 2.7 s | One sweep of 110 namespaces costs 90 to 400 ms of CPU. |
| **Close old sockets, and refuse new ones** | 6 | 2.8 s | Chosen. |

It also showed why the two safeguards are needed. With no lease, an agent that was cut off locked clients out of the returned brokers, and 126 writes failed. With no guard, a stale
verdict closed 4,857 good connections, and five writes doubled.

## What we built differently

| Question | Options | Choice |
|---|---|---|
| How does the agent hear? | The prototype asked three brokers about every broker, ten times a second. | One long poll, `/roster`. One task samples the control thread 40 times a second, however many agents there are. An answer without news has no list. |
| When does the lease begin? | When the answer arrives; or when the request left. | When the request left, plus the time for which the broker says it held it. An answer that was slow on its way, or that lay in the socket of a frozen agent, then buys nothing. |
| How are the other brokers found? | A new field in the metadata, which needs cluster version 12. Or the seeds' port on each advertised host. | The second. It works during an upgrade, and the certificate already names that host. A wrong guess costs one connection a minute. |
| Which three? | The seeds; or any three. | Each agent ranks the brokers by a hash of its own, and takes the first of each rack. Agents spread evenly with no coordination, and come back to a broker that returns. |
| What if new connections cannot be refused? | A flag for sweeping every 50 ms. | No flag. The pause between sweeps doubles from 100 ms to 1 s, and starts again whenever one closes something. |
| How does a block end if the agent dies? | Entries that expire. | That, and the table is owned by the agent's netlink socket, so the kernel deletes it with the process. A `nft flush ruleset` of someone else's leaves it alone. |
| Connections through a Service | A flag with its address, and a dump of conntrack. | No flag. One look-up for each socket that has a broker's port and no broker's address. |
| Which crates? | `rustables` is under the GPL, `nftnl` needs a C library, and `nftables` runs `nft`. | rust-netlink's, which the floating addresses already use. |

**An earlier incarnation's address is blocked only if it was that incarnation's own machine.** At first we meant to keep every address that a broker had advertised. But a load balancer's name
may resolve to other addresses each time, and all of them lead to the live broker. That would have closed connections while nothing was fenced.

**Names are resolved while their brokers live,** since a dead pod's name resolves to nothing or to its successor.

**The agent waits 50 ms after a fence.** franz-go asks for metadata only every 5 s, so it must not ask a broker that has yet to apply the fence. [Tickles](telling-clients.md#tickles-after-all) wait for the same reason.
