# The second spike was the client's compiler

## The problem

Two or three seconds after a fault, when the cluster had long recovered, the p99 often rose again, to 300 or 600 ms. It set the longest
wait of a crash and of a rolling restart (888 ms, against a goal of 500), and much of the rack loss's p99.

## Wrong guesses

- **The stock client's back-off**, doubling from 100 ms. We logged every refusal in a rolling restart. A stop caused about 230, all but
  three of them "not the leader", which names the new one, so that the client need not back off. They were over within 0.2 s.
- **A follower dropped as slow**, since the waits were near that limit of 250 ms. We logged every turn and every sync over 1.5 ms.
  None around the spike took 40 ms.
- **A full collection in the load.** Its log had none. Its young collections, 10 ms every 4.8 s, do explain the regular seconds with a
  p99 of 25 to 30 ms among those of 13.

## What it is

The load's threads, sampled each second around the first stop, in cores of the 16 that it has:

| Second | Producers | Consumers | Writers | The JVM's optimising compiler |
|--:|--:|--:|--:|--:|
| before | 9.9 | 2.9 | 1.8 | 0 |
| +1 | 10.0 | 2.0 | 1.6 | 0.3 |
| +2 | 9.5 | 2.1 | 1.4 | **2.8** |
| +3 | 8.3 | 2.6 | 1.5 | **2.0** |
| +4 | 9.1 | 2.8 | 1.7 | 0 |

The first error that the clients ever meet takes them down paths that the JVM had compiled away. It compiles them again, with two or
three cores that the load does not have. Later stops cost it 0.6 of a core at most. That matches when the spike comes, and that it
is worst after the first fault. Two more trials, one run each at c366795, agree:

- **Three kills in one run.** The worst second's p99 was 210 ms after the first, 29 ms after the second and 20 ms after the third.
- **A JVM that compiles no path away** (`JAVA_TOOL_OPTIONS="-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"`). The crash's longest wait was
  72 ms, where it had been 585 to 641. The rolling restart's was 366 ms, where it had been 664 to 888. But the machine's host was also
  quieter than in those runs, so the flags may not deserve all of that.

## What we did

The yardstick is the same for every system, so we left it alone, and publish both goals as missed. A broker can only make the clients' work lighter: it now answers
consumers of trickles [less often](paired-turns.md). Real producers do not share one saturated JVM, and should not see this.
