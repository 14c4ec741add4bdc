# drained-broker-rejoins

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** A drained broker was cut off for 40 s before its operator stopped it. It ended with an error, systemd started it again, and it got its share of copies. Stopping it for good then took partitions with a single copy offline.

**The cause.** The cluster forgets a drained broker that is down, and the broker took that for a failure of its own.

**The fix.** A broker that has seen its drain now says so and ends with 0, which the shipped unit does not restart. The test is `life::tests::a_forgotten_broker_ends_without_an_error_only_if_it_was_drained`,
and the case `drained-broker-rejoins` failed before the fix.

A first fix ended with 0 whenever the broker was forgotten. An independent check of it found that a broker whose registration a take-over had lost then stayed down, and said that it had been drained.
The case `forgotten-broker-ends-as-drained` shows that.

**The rest.** A reboot, Kubernetes or Compose started it all the same, and it got the only copy of 2 partitions of 12. The metadata now remembers the disk of each broker that was drained and forgotten, and one that registers with that disk is
draining again in the same decision. The case `drained-broker-reboots` holds. Remembering the id alone would also have caught a broker that is started after its disk was wiped. But that is just how a new broker takes over a free id, which must work. The cost is 8 bytes for each such id.
