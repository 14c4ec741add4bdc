# slow-and-lossy-leader

**Status:** open, no time. **Kind:** E.

**What is left:** A leader whose disk is slow and whose network also loses many packets can keep its partitions without writes for over 15 s, while `shoal status` does not say Failing. Nothing is lost. Stop that broker. The case `slow-and-lossy-leader` is expected to fail now and then.

An independent check found it at `0272723`, in the storm with seed 610321 on three brokers, on a very busy machine. Each write to the controller's write-ahead log took 400 ms,
and 30% of the packets between it and its peers were dropped. It was said to lag at once, and was replaced as the controller after 6 s. It was demoted only after 18.5 s, and six partitions took no write for 19 s.

The cause is not known, and no fix was tried. **The case has the same two faults, but has not yet failed:** it held in three runs of three at `0a2b635`, without the storm's load.
`storm/storm BINARY --brokers 3 --faults slow,lossy --drills ''` draws such waves.
