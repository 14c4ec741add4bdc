# At full size

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

The target is 300 brokers, 40,000 partitions of three copies, 4,000 producers and 1.5 million messages a second, nearly all in requests of one record.
[sizing.md](../../docs/guides/sizing.md) turns these runs into rules. The journal names each run's build, [on one machine](../failover-by-phase.md) and [on many](../quick-failover.md).
Those on many lack the last changes of release 0.3.0 to the write path and to failover.

| The controller's rack is lost | Goal | Measured | |
|---|---|---|---|
| The full size on 250 machines | No failed write | None of 120 million, in one run without the other faults of [an earlier one in which some failed](#only-measured-before-release-020) | met |
| | A p99 of 300 ms | 2.7 s, on a saturated network; 245 ms at a fifth of the rate | **missed** |
| 300 brokers on one machine | New leaders in 0.3 s | 0.35 to 0.41 s in short runs; release 0.1 took 0.52 and 0.58 s in turn with it | **missed** |
| 1,000 brokers on one machine | New leaders in 2 s, in five runs of five | 2.18 s in one run; another did not finish in the 170 s that it was given | **missed** |
| Six brokers with 20,000 copies each | A p99.9 of 1 s, and no wait over 1.5 s | 318 and 928 ms | met |
| | A p99 of 60 ms | 109 and 147 ms | **missed** |

None of these runs that finished had a failed write or a violation.

## One machine

`lab/scale/failovers NAME` runs each of these, and needs root and 32 cores. `dense` and `thousand` are each the later of two runs on a virtual machine that ran nothing else.
**Neither has run in full since the last changes to failover,** and the load of `dense` then paused for its own collector.
`crowd` is the slower of two runs on a shared machine, with only the four seconds around the rack's loss measured. Times count from the loss of power.

| `NAME` | `dense` | `crowd` | `thousand` |
|---|--:|--:|--:|
| Brokers; partitions | 6; 40,000 | 300; 40,000 | 1,000; 200,000 |
| Writes a second; the client | 10,000; Java, stock settings | 2,000; Java, 1 s time-out | 2,000; `shoal bench` |
| A new controller is elected | 132 ms | 141 ms | 337 ms |
| It finds the rack dead | 230 ms | 239 ms | 598 ms |
| Its decision is committed | 248 ms | 263 ms | 1,023 ms |
| The median broker, and the last, has taken its new roles | 297, 308 ms | 315, 358 ms | 1,675, 2,051 ms |
| **A client that polls has seen all new leaders** | 0.36 s | 0.41 s | 2.18 s |
| In-sync sets are whole, from the rack's return | 8.5 s | 1.8 s | 14.8 s |
| Writes: p99, longest | 109 ms, 928 ms | 1.6 s, 2.3 s | 2.8 s, 4.6 s |
| The median broker's peak memory | 191 MB | 9 MB | 30 MB |

- **About 220 ms is the wait for the rack's silence,** which `rack.silence.ms` sets. With cores to spare, the decision for 40,000 partitions takes under 20 ms more, and a broker applies it in 3 ms.
- **With hundreds of brokers, one machine has no cores to spare,** and the time depends on its host. Two whole runs of `crowd` with an earlier build took 1.31 and 1.69 s, while the host took cores away.
  The longest writes are clients' own time-outs, since `crowd` and `thousand` have no floating addresses.
- **A dense broker** needs about 50 ms to take its 20,000 roles, and 4.5 to 8 s to restart. In the earlier run, which lacked two fixes, the in-sync sets were whole only after 25.5 s.
- **At 1,000 brokers** each receives 250 KB in the failover, and the controller sends 7 MB. All of them together use 3.4 cores when idle.
  With the last changes, 600 brokers and 120,000 partitions had new leaders after 0.61 s, in one run on a shared machine.

`cargo xtask scale 10 30 100 300` runs the story of `thousand` at other sizes. `lab/scale/rack PATH-OF-SHOAL` gives 102 brokers a disk each, and also drops the rack's unsynced writes.

## Separate machines

[`lab/scale/fleet`](../../lab/scale/fleet/README.md) played `one-record-rack` once at each of three rates, with default settings. [scale/runs](scale/runs) has the summaries.
150 virtual machines of 4 cores ran two brokers each, and 100 of 3 cores ran the 4,000 producers of `shoal bench`, with a linger of 5 ms and a request time-out of 1 s.
A reader tailed each topic. After 30 s the controller's rack fell silent and its brokers were killed, for 25 s. Unsynced writes were not dropped.

The machines share their hosts, and their processors differ by up to a factor of two. Their packets go through a tunnel in user space, which uses the machine's own cores.

| Writes a second | 300,000 | 600,000 | 1,500,000 |
|---|--:|--:|--:|
| Writes measured; failed; violations | 24 million; 0; 0 | 48 million; 0; 0 | 120 million; 0; 0 |
| **The rack's minute: p50, p99, longest** | 44 ms, **245 ms**, 1.8 s | 80 ms, **630 ms**, 2.7 s | 187 ms, **2.7 s**, 24.5 s |
| The 20 quiet seconds before it | 48 ms, 189 ms, 618 ms | 69 ms, 320 ms, 2.2 s | 180 ms, 1.5 s, 18.4 s |
| The network's own round trip in those: p50, p99 | 5, 48 ms | 8, 68 ms | 36, 227 ms |
| CPU in use: the median machine, the busiest | 45%, 65% | 52%, 69% | 62%, 74% |
| CPU taken by the host: the median machine, the worst | 6%, 58% | 4%, 53% | 8%, 59% |
| Brokers' CPU, and all packets, for a message | 238 µs, 11.9 | 130 µs, 8.7 | 82 µs, 5.5 |
| The fence is committed | 328 ms | 795 ms | 856 ms |
| The median broker, and the last, has taken its new roles | 394, 518 ms | 861, 1,051 ms | 975, 1,302 ms |
| In the minute: leaders moved, there and back; new controllers | 27,446; 1 | 27,799; 1 | 29,352; 2 |
| Short of a copy: in the quiet seconds, in the minute | 1.4%, 31% | 3.4%, 40% | 2.9%, 40% |

![p99 for each second at 300 brokers](scale/rack.svg)

**This shows** that the full size can lose a rack without a failed or lost write, even when it is overloaded. **It does not show** a p99 of 300 ms beyond a fifth of the rate,
nor anything about stock clients at this size.

At both higher rates the goal was missed before anything failed. A write takes three round trips, one from its client and two between brokers, so the network alone rules it out at the full rate.
No run was calm: in each, six to eight times a slow broker lost its leaders. We expect a network that the kernel serves to do much better, but have not shown it.

## Only measured before release 0.2.0

[The journal](../scale-runs.md) has these runs in full.

| | |
|---|---|
| The full size, with producers that linger for 100 ms | No failed write. The rack's minute had a p99 of 265 ms with `shoal bench`, and 624 ms with the Java client. Tuned Kafka had 27.9 s. |
| The full size with one-record batches, through other faults as well | 1,060 of 255 million writes failed, all on one load machine whose network was saturated. On a build before that, 1.2% failed. Nothing acknowledged was lost. |
| 30 brokers and 150,000 one-record writes a second, from Java | The rack's minute had a p99 of 88 and 128 ms. Tuned Kafka had 13.7 and 14.2 s. |
| 150 brokers for ten quiet minutes | No leader moved. With one machine made slow, the p99 rose 1.6 to 2.7 times, against a goal of 1.5. |
