# starved-writes-expire

**Status:** open, not reproduced. **Kind:** C.

**Feature:** failover. **Title:** Writes can expire if brokers that are starved of CPU also fail.

**What is left:** With faults on starved brokers, a refusal can take over 5 s and a read over 15 s, and idempotent writes have expired after 120 s.

**Met:** in overload.

**Found by:** an independent check of 0.3.0, which read of [two audits that failed](../check-of-every-promise.md#two-audits-failed) on a starved machine.

**How it showed.** 26,578 idempotent writes expired after 120 s, and 15 were then [stored twice under a new epoch](new-epoch-stores-twice.md). A regression since 0.2.0 was not ruled out.

**The runs.** We repeated both seeds with 0.2.0 and with bcb67db6, at the same time. Each whole audit, six brokers and their clients, was confined by `taskset` to cores on which it ran at `nice` -10, above the machine's other work. They had no transactions, tiers or upgrade, which 0.2.0 cannot run. Each ran once.

| Seed, minutes, cores | Binary | Records of the flood | Failed writes of the flood | Other checks broken |
|---|---|--:|--:|---|
| 630001, 14, 4 | 0.2.0 | 30.5 million | 0 | Three, by old ends of a deposed leader |
| | bcb67db6 | 33.6 million | 0 | None of 47 |
| 620001, 30, 2 | 0.2.0 | 53.4 million | 20,545 | The same three |
| | bcb67db6 | 55.7 million | 0 | Three, below |

So writes expire with 0.2.0 too, under a limit that the later code bore, and no regression shows. Nothing was lost or answered wrongly at bcb67db6. On two cores it broke three checks:

- Three of 40,192 refusals took 5.3 to 5.5 s, against 5. All were fetches.
- After a blackout with every disk full, the probes did not get one partition's first record for 16.8 s. It had three leaders within 20 s.
- One broker answered `/readyz` once with 503, since one of its 215 copies was behind, while another was slow.

`full_disks_serve_reads` had no case in that run. None of the three is traced, and no short test shows them.
