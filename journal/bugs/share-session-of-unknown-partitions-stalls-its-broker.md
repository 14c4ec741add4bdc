# share-session-of-unknown-partitions-stalls-its-broker

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** A share session takes millions of partitions that do not exist.

**What is left:** A client can add millions of unknown partitions to a share session, and each of its fetches then stalls the broker for seconds.

**Met:** under attack.

**Test:** `share-session-of-unknown-partitions-stalls-its-broker`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Each fetch of 50 bytes was answered with 92 MB, and the broker grew to 1.4 GB. It breaks P89, Q21.

**The cause,** by reading. `Sessions::admit` bounds a session only by the broker's 512 MiB.

**A fix to try.** Bound one session, and drop an unknown partition once it has been refused.
