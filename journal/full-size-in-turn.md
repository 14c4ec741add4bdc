# Where the time goes now: 0.5.0 and its successor in turn, at full size

## The questions for separate machines

1. On the same 250 machines and in one sitting, how do 0.5.0 and the new build compare at `one-record-rack`: packets for a record, a calm write, the rack's minute, the fence, and the return?
   [The rehearsal](#the-rehearsal) has a dozen brokers. It cannot show cells of 30, a controller that hears 300 brokers, or what a real network of software does once it is no longer full.
2. At 4.5 and 24 million records a second, does the rack get back, and is the fence committed in 3 s? [It did not, and was not](where-the-time-goes.md#more-load-until-it-breaks).

The brokers alone need 160 cores and their packets 380, so the cluster is that of the last run. Ten of its machines first prove the scripts.

## The rehearsal

`lab/scale/fleet/rehearse` plays the same scripts in namespaces, on links that pass only so many packets a second. With its defaults 0.5.0 has 5.1 packets and 102 µs a record and a median of 281 ms, where the real machines gave 4.9, 106 and 281.
Its first switch had one thread, which passed 70,000 packets a second and was the limit before any toll. Medians of over a second showed that.
