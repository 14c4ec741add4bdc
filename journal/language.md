# Rust, narrowly over Go

**Problem.** Three needs bear on the language. A thousand brokers must fit on one machine, so that
coordination can be tested at full size. The real deciding code, Raft and gossip included, must run
from a seed in a simulator. And the numbers that count are tail waits and CPU for one-record batches.

This was decided before any code, from the libraries' sources, changelogs and issues. Nothing here
was measured except where it says so.

| | For | Against |
|---|---|---|
| Java | Kafka's own codec and client | Density: a Kafka broker measured 1,370 MB under our steady load, and even a bare JVM at an estimated 150 MB makes 45 GB for 300. Its Raft and SWIM libraries own their threads and clocks. |
| Go | The best libraries: etcd's Raft is free of I/O and actively kept, memberlist has Lifeguard, franz-go's codec bounds its array lengths | memberlist owns its goroutines, clock and randomness, so simulating gossip would mean rewriting it. A collector, though a tolerable one. |
| Rust | Small processes, no collector, and released Raft and SWIM libraries that do no I/O | raft-rs was last released in 2023, the Kafka codec trusts array lengths and had to be hardened, and builds are slow. |

**Choice.** Rust, for small processes and for simulating the code that ships. Go would win if
simulating real gossip were dropped. Java fails on density.
