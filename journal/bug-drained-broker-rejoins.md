# drained-broker-rejoins

**Status:** partly fixed. **Kind:** E.

**What is left:** A drained broker that has been down or cut off for 30 s is forgotten. If something then starts it again, as a reboot does, or a supervisor that restarts whatever ends, it joins as a new broker and is given copies.
Disable it as soon as its drain has ended, and see in `shoal status` that it holds nothing before you wipe it. The case `drained-broker-reboots` is expected to fail.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** A drained broker was cut off for 40 s before its operator stopped it. It ended with an error, systemd started it again, and it got its share of copies. Stopping it for good then took partitions with a single copy offline.

**The cause.** The cluster forgets a drained broker that is down, and the broker took that for a failure of its own.

**The fix.** It now says so and ends with 0, which the shipped unit does not restart. The simulator no longer excuses the error, and `namesakes::a_drained_broker_that_was_forgotten_while_cut_off_ends_without_an_error`
goes through that story. The case `drained-broker-rejoins` failed before the fix, and holds with it. It costs nothing.

**What could still be tried.** The metadata could remember the disk of a forgotten broker, and register a broker on that disk as draining. That changes the format and what "forgets" promises, and was not built.
