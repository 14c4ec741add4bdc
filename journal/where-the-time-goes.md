# Where the time goes

## The questions for separate machines

1. At full size (300 brokers, 40,000 partitions of three copies, 4,000 producers, 1.5 million records a second), what does a write wait for, in the calm and while the
   controller's rack is lost and returns? How far is that from the machines' limit, and what breaks first under more load? The brokers alone need about 80 cores, so one
   machine cannot say. [The last run](quick-failover.md#the-answer) needed 250 machines, for their packets. Ten machines first prove the scripts and measure what a packet costs.
2. Do three brokers of eight cores, with disks of their own, hold the harder target at 1/40, and do several deciders help them? On one machine they share a disk, and leave the load too few cores.
