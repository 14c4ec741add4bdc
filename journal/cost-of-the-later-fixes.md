# What the fixes after 0.3.0 cost

Several fixes touch every write or fetch: [the table of batches](batch-table.md), the rationing of reads from sockets, and [the confirmation of a log's end](bugs/deposed-leader-tells-an-old-end.md).
So 55896bb3 and cf0f5bbf took turns, three runs each, on 32 cores of an AMD EPYC. The fixes were measured only together.

```sh
cargo xtask yardstick run steady target/release/shoal --warmup 10 --seconds 15
cargo xtask yardstick run rack-loss-stock target/release/shoal --warmup 10 --seconds 30
cargo xtask capacity target/release/shoal --rows one-record:1@400000 --repeat 1 --seconds 10
```

| Median, and range | 0.3.0 | With the fixes |
|---|--:|--:|
| `steady`: CPU for a record, in µs | 120 (118 to 122) | 123 (118 to 125) |
| `steady`: p99 in ms | 167 (165 to 246) | 127 (113 to 298) |
| `rack-loss-stock`: new leaders, in s | 0.31 (0.29 to 0.32) | 0.31 (0.30 to 0.35) |
| `rack-loss-stock`: longest write, in ms | 788 (676 to 993) | 1,032 (786 to 1,293) |
| One-record writes a second, in thousands | 159 (103 to 176) | 134 (91 to 168) |

No write failed in the first two loads. Every pair of ranges overlaps, but the host was busy: the cores waited for it for 600 to 960 s in each run of two minutes.
So these runs rule out only a large cost. The last two rows may hide a real one, and need a quiet machine. None compares with the published figures.

## At bcb67db6

The same commands, again three runs each in turn with 55896bb3.

| Median, and range | 0.3.0 | With the fixes |
|---|--:|--:|
| `steady`: CPU for a record, in µs | 110 (108 to 114) | 115 (111 to 125) |
| `rack-loss-stock`: new leaders, in s | 0.23 (0.23 to 0.26) | 0.26 (0.26 to 0.27) |
| `rack-loss-stock`: longest write, in ms | 561 (503 to 562) | 519 (384 to 561) |
| One-record writes a second, in thousands | 309 (277 to 324) | 250 (206 to 330) |

The last row's median was the lower one for the second time, so we repeated that load alone, eight runs each in turn on a quiet host. 0.3.0 took 318 (249 to 368) thousand a second, and the fixed code 331 (224 to 357). No cost shows.

## At 25194860

Three runs each, in turn with 55896bb3. One-record writes were 335 (332 to 336) thousand a second, against 355 (336 to 358), which may be a cost of 5%. New leaders came after 0.26 s in both. We did not keep the figures of `steady`.
