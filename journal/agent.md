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

## The numbers

All are from a machine of 32 cores that was busy with other work, at a load average of 30 to 200, and from builds without inlining between codegen units. **None is from a quiet machine yet.**

`lab/yardstick/clients agent` has 168 stock clients, each library in a namespace of its own. The cells are the longest wait of any producer, and of any consumer, in seconds. No client threw, and no record was lost.

| Loss | Build | Java | librdkafka | franz-go | Sarama |
|---|---|--:|--:|--:|--:|
| A rack, with TLS | The first, unoptimized | 0.5, 0.7 | 0.5, 1.0 | 0.7, 1.3 | 0.6, 2.8 |
| One machine, at a load of 125 | With [the wait of 2.3 s](failover-waits.md) | 3.9, 4.4 | 4.0, 4.7 | 4.1, 4.3 | 4.0, 9.1 |
| One machine, at a load of 75 | That, and the quicker sweep below | 2.5, 2.6 | 2.5, 3.0 | 2.6, 3.0 | 2.5, 4.5 |

The yardstick ran at a quarter of its rate, with its data in memory. No write failed. The first two rows took turns.

| Workload | p99, ms | Longest, ms | New leaders, s |
|---|--:|--:|--:|
| `rack-loss-agent` | 147, 1,141, 709 | 678, 2,556, 2,621 | 0.25, 0.31, 0.30 |
| `rack-loss-stock`, with floating addresses | 808, 2,916, 303 | 1,793, 6,197, 719 | 0.32, 0.39, 0.23 |
| `machine-loss-agent` | 179, 914, 663 | 2,906, 3,283, 2,804 | 2.36, 2.37, 2.40 |

The other work decided these waits: some seconds before the fault had a p99 of 440 and 1,100 ms. So they cannot show whether the agent is within 1.2 times floating addresses, and the goal of 2.9 s for one machine
was met once in three. In all six runs one sweep closed every connection, 132 to 478 of them, in 27 to 51 ms.

With 2,000 agents (`two-thousand-agents`), each of nine brokers had 627 to 718, and the nine used 0.45 cores in all. When a rack was lost, the median agent blocked it after 0.30 s and the last after 0.65 s.

## What we got wrong

- **We thought that a sweep costs by its sockets.** It costs by its namespaces: each listing walks the machine's whole table, here of 524,288 buckets, in 1 to 6 ms. On saturated cores one sweep of 16 namespaces took
  1.5 s, which is the second row above. The agent now reads each namespace's count of sockets first, skips what is empty, begins with the fullest, and runs at a niceness of -15. With 100 empty namespaces and 500 connections, a
  sweep took 340, 281 and 150 ms before, and 16, 11 and 9 ms after, in turn. We did not separate the count from the priority. Namespaces that do have sockets still cost their 1 to 6 ms each.
- **The first two runs of 2,000 agents failed:** 32 had not blocked the rack after 10 s, and then 1,833 leases lapsed. All their sweeps walked that one table, at a load of 300 to 440. The case now gives each namespace a table of
  its own, as a machine would have, and asserts the same. It has run once since.
- **A test of a rebalance with librdkafka passed without the agent.** It now uses Java, and fails without it.

## Not done

- While there is no controller, brokers answer 503 and agents connect anew every second or so. With 2,000 agents that is several hundred TLS handshakes a second for each broker, by reasoning.
- nftables is changed on the agent's main thread. Another program that holds its lock for long delays the sweep, and lengthens that block by as much.
