# Running the harder target

**The problem.** The harder target has dense brokers in three zones, and bounds for each kind of failure. No tool ran it. The yardstick had stock clients but no zones or TLS, the fleet had many machines but one
stream and quick time-outs, and nothing had readers in their own zone, a replay or transactions under load. [docs/target.md](../docs/target.md) has the command and the present figures.

## One path for one machine and for many

A run on one machine makes a network namespace for each machine of a list, and starts in each the very command that real machines get. So the test in CI covers the mode that is dear to try. The faults, gauges and sums are the fleet's,
by subclasses. Each machine harms only itself.

| Choice | What else was tried or weighed |
|---|---|
| Each machine shows when it became ready, and the load begins after the latest | A fixed time for the set-up, as in the fleet. On a busy machine 18 s were too few in two runs of two, and on rented machines a generous one is paid for in every run. |
| One delay line for each host and far zone | The kernel has no netem. One switch for all would put 200 MB a second through one thread. Each line is the rig's switch with a single port. |
| Each row gets a new cluster, unless `+` joins it to the last | One long run needs 30 GB a broker, and retention would leave the last reading nothing to check. |
| Idle connections make up the count | Six brokers give a producer 6 connections, where the target's 60 give it 20. |

## The load

**The first design was all Java, and lost** (`1c34ae18`). At an eightieth, on a 32-core machine that ran nothing else, its three processes kept 20 cores 96% busy, and the brokers' 12 were 51% busy. The median write waited 11.5 s, and the p99 was 96 s.
No write failed, and all 13 million records were read back. There were two causes, which that run cannot tell apart:

- Java's profile is flat: its sender's loop, its metrics and its wake-ups. There was no one thing to mend.
- **The hot partition had one producer, which cannot work.** A stock producer has five requests in flight, each with one batch of 16 KB for a partition. At 15 ms a write that is 5.4 MB a second, whatever the broker does. It now has fifteen.

So `shoal bench` learnt to read in a rack, with several readers and a replay. It runs nine tenths of the load with Java's time-outs, linger and batch size. Java runs the rest and the transactions, and a bound counts as held only if it holds for Java's writes alone as well.

**A second quiet run gave no figure.** The rig opened its idle connections one at a time, about twenty a second on each load machine, and every trial ran into its time limit. The first run's profile had shown
nothing but handshakes 48 s in, and we had not taken the hint. They are now opened 32 at a time.

On a shared machine whose cores were all taken, runs at 1/640 and 1/160 were clean: no failed write, and nothing found, through every row at the smaller size. Their waits say nothing, since a data thread spent 27 of 40 s waiting for a core.

## The question for separate machines

Does the tenth hold its bounds? Its brokers alone have 96 cores, and they sync 1.5 GB a second, where one machine has 32 cores and a disk that has never taken over 1.2. Nor can six brokers stand in for it when one machine fails:
that is a sixth of all writes, and a sixtieth of the whole target's.

The smallest cluster that answers it has 24 brokers of 4 cores. Twelve of 8 would each write up to 250 MB a second, and such a machine's disk took 277. The load gets 36 machines, since each machine's packets pass through one thread, which
[saturated at 74,000 a second](scale.md). Addresses cannot float there, so each load machine runs the proxy.
