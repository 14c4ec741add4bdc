# drained-broker-rejoins

**Status:** partly fixed. **Kind:** E.

**What is left:** A drained broker that has been down or cut off for 30 s is forgotten. If something then starts it again, as a reboot, Kubernetes or our Compose file does, it joins as a new broker and is given copies. So does one under systemd that never heard of its drain.
Disable it as soon as its drain has ended, and see in `shoal status` that it holds nothing before you wipe it. The case `drained-broker-reboots` is expected to fail.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** A drained broker was cut off for 40 s before its operator stopped it. It ended with an error, systemd started it again, and it got its share of copies. Stopping it for good then took partitions with a single copy offline.

**The cause.** The cluster forgets a drained broker that is down, and the broker took that for a failure of its own.

**The fix.** A broker that has seen its drain now says so and ends with 0, which the shipped unit does not restart. The test is `life::tests::a_forgotten_broker_ends_without_an_error_only_if_it_was_drained`,
and the case `drained-broker-rejoins` failed before the fix.

A first fix ended with 0 whenever the broker was forgotten. An independent check of it found that a broker whose registration a take-over had lost then stayed down, and said that it had been drained.
The case `forgotten-broker-ends-as-drained` shows that.

**What could still be tried.** The metadata could remember the disk of a forgotten broker, and register a broker on that disk as draining. That changes the format and what "forgets" promises, and was not built.
