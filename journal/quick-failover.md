# What a failover's time goes on

## The question for separate machines

Do 300 brokers with 40,000 partitions, taking 1.5 million one-record writes a second from 4,000 producers, lose a rack with no failed write and a p99 of at most 300 ms?
One machine cannot answer it: the brokers alone need about 80 cores at that rate. The last try failed on its load machines, whose packets each pass through one thread, at
74,000 a second. So the smallest cluster that may do has twice as many load machines (100), and two brokers on each of 150, since the survivors of a rack take half as much again.
