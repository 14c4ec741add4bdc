# The waits of a failover, and 2.4 s for a dark machine

## The problem

One machine that lost power was fenced after 3.1 s, although the only promise in the way is that a stall of 2 s moves no leader. Nobody dared to shorten the wait. An independent
check of 0.4.0 found that it depends on constants in five crates, and that only comments said so. One of them, `GIVE_UP`, failed writes, ended read barriers, stopped follower reads and
declared a broker cut off.

## The table

`crates/base/src/failover.rs` now derives them from the two promises, of 2 s and 15 s. Sixteen assertions on their order fail the build, each with its reason. `GIVE_UP` became
`WRITE_TIMEOUT`, `READ_BARRIER_TIMEOUT` and `OUT_OF_TOUCH`. No value changed in that step.

Writing the order down showed one that did not hold. A waiting read or write gave up after 2.8 s, just *before* the fence at 3.1 s that would have released it.

## The shorter wait

| Option | |
|---|---|
| Lower the long wait to 2.3 s for everybody | Not built. A process that wakes from a stall of 2 s on a busy machine would have 300 ms to answer, in place of a second. That risks the promise, and a stalled process is not the failure that we want to speed up. |
| Turn on [the short wait](one-silent-machine.md) with a value of 2.3 s | Not built. Its budget gives a machine the long wait again for ten minutes. That bounds needless fences below 2 s, and above 2 s there is no promise to protect. |
| **2.3 s if the machine's kernel has answered nothing, and 3 s otherwise** | Chosen. |

A stalled process's kernel accepts the witnesses' TCP probes, so a stall keeps its 3 s by construction. Three or more quiet machines keep it too, since they are more likely a fault of the network.
The grade is the short wait's `Dark`, which 0.4.0 can read, and which needs the fresh word of a majority. Starved witnesses therefore still go by the long wait.

The margin of 300 ms is for a frozen virtual machine. Its kernel answers as soon as it thaws, even if its broker is slow to. But by then the probes had backed off to one in 320 ms. So between 2.0 and
2.3 s of silence they now go every 60 ms, and one answer earns the broker the whole 3 s.

**The cost:** a machine that is frozen, or cut off, for 2.3 to 3 s now loses its leaders.

## The numbers

In the seeded world a dark machine among nine is condemned within 2.29 to 2.4 s, where the median was 3.06 s. On real processes, `machine-loss-agent` had new leaders after 2.36, 2.37 and 2.40 s.
`stalls` and `hiccups` moved no leader, in one run each. Those five runs were at a quarter of the usual rate, on a machine whose cores were saturated by other work. `crowd-stalls` was not run.
