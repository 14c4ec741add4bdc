# An independent check of one round, transfers, reads at followers, erasure and health

The storm harms one rack at a time, and seldom within milliseconds of an acknowledgement. Its logs are too short for a transfer. So this check wrote
[`storm/pairs` and `storm/rebuilds`](../lab/storm/README.md#pairs-and-rebuilds). All runs were on 32 cores at a load average of 50 to 190, and most while one round was the default.

## Found

**A move that ended just before its leader died raised a false loss alarm,** and set the whole log aside as committed (`pairs`, seed 8, at `e87c2677`). The removed replica demanded that the leader have all
of its pair. But a pair is on two disks, and need not be on the third. The successor rightly wrote another batch there, which looked like a reverted leader. The logs of that run do not show the
removal, so its cause is an inference. Two scripts of `last_writes.rs` gave the same kind of file.

| Option | |
|---|---|
| **Demand the pair only as far as the waiver reached** | A replica that is leaving has ended its waiver, so a move raises no alarm. |
| Demand it only while the removal's epoch lasts | No false alarm at all. But a reverted leader exits when it is noticed, and its real loss would then have only an event. |

A replica that does not reach its leader cannot end its waiver. Its alarm [can still be false](bugs/uncertain-alarm-is-false.md), and its file is now called `.uncertain`.

**Three cases could not run.** [The memo and the new compaction had taken their faults away](replaced-tests.md#found-by-running-every-case-and-by-reading-the-differences).

## Held

| Attack | How much |
|---|---|
| Two replicas die within 20 ms, and the survivor must serve every acknowledged record | about 15 rounds on six brokers |
| Up to three brokers are killed, rebooted, paused or cut off, and others as those return | about 65 rounds |
| A disk is wiped or lacks its last 20 ms to 1 s, alone or in a blackout | about 30 |
| A blackout, and `shoal gone` | about 20 |
| A machine is put back with its memo | 14 |
| A broker is slow, crawling, paused, deaf to TCP or behind a narrow link, and then a second fails | 26. Writes flowed after at most 8 s, but for the two below. |
| Before most of those rounds: moves, or a change of `auto.gone.after.ms` or `slow.broker.calm.ms` | |
| Power cuts, blackouts, kills, pauses, cuts and full disks around a rebuild | 32 rebuilds and 96 faults, 58 of them before all were in sync. The new copy then served 669,000 records alone. |
| Searching the disks for what retention, DeleteRecords and a topic's deletion had taken | Three runs. One erased without a pause throughout. |
| `cases/upgrade`, from `cfeff3c` | All eight stories |

It also read the pairs, the progress by link, the barrier, the reads at followers, both ends of a transfer, the erasure and the policy of health, and found nothing more. It did not read the new compaction or the write-ahead log.

## Seen, and as documented

- On three brokers, two demotions of a controller spend the budget. A third slow disk, with syncs of 400 ms, then kept its leaders for over 15 s. That happened twice.
- Under `auto.gone.after.ms`, one old disk and one absent broker lost two acknowledged records of a topic with two copies. They were set aside, with an alarm. `pairs` now avoids that, which also showed that its checks can fail.
- A leader that cannot tell yet answers a fetch with no record, no error and a high watermark of -1.

## Failures of other runs

- **Audit 411302:** a broker whose packets were delayed by 100 ms was fenced, and so not ready for 6 s. Its peers had waited 4 s for it, while it answered HTTP within 0.1 s. The audit delays packets
  in a Python thread, and the load average was near 190. **Audit 411604** failed in the same way, at over 100. The audit now notes how late that thread is.
  At a load of 60, `cfeff3c` and `39159a0b` then each bore four such faults, side by side. The thread was up to 0.25 and 0.46 s late, which matched the peers' waits, and carried 141,000 and 155,000 packets. In audit 413301, which passed at a load of 140, it was 1.6 s late. So it was probably the cause.
- **Storm 410305** met [a false alarm](bugs/uncertain-alarm-is-false.md).
- **`nobody-demotes`** sidelined a flooded controller or replaced it, at a load of about 55. **`overload-refuses-nothing`** timed out 607 of 1,200 writes beside the whole suite, as [overdue writes do](bugs/flood-refuses-writes.md).
  With a higher priority both held, on `cfeff3c` and on `e87c2677`. The failed runs kept no logs, so that starvation was the cause is an inference.
