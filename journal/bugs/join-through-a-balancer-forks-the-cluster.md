# join-through-a-balancer-forks-the-cluster

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** One virtual `--join` address can fork a cluster.

**What is left:** If `--join` is one address that leads back to the broker, and its disk is put back to when it was alone, it serves a second history. List the brokers themselves.

**Met:** in rare faults.

**Test:** `join-through-a-balancer-forks-the-cluster`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Broker 1 confirmed 50 records alone. With all three back, nothing could be read. It breaks P37, P9, P19.

**The cause,** by reading. `check_join_list` goes by addresses.

**A fix to try.** An address whose answer has this broker's own incarnation names no other.
