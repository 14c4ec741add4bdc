# catching-up-crawls-on-far-links

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A replica catches up at a few MB a second over far links.

**What is left:** Over idle links with round trips of 100 ms or more, a replica can catch up at 3 to 6 MB a second, and not at the promised 16. Nothing is lost, but its partitions lack a copy for longer. Keep a cluster's brokers near each other.

**Met:** in one fault.

**Test:** `catching-up-crawls-on-far-links`.

**Found by:** an independent check of the changes for speed.

**How it shows.** One of three brokers returns with an empty disk, and has 300 MB to copy. The links carry only a light writer, and their round trips wander between 100 and 300 ms.
It has 80 to 175 MB after 30 s, where 0.5.0 has 250 MB after 14 s. It breaks P115, by which each broker sends at least 16 MB a second unless that fills its link.

Single runs of a similar script, on crowded cores, gave these times until Healthy, for 250 MB:

| Round trips | 0.5.0 | Now |
|---|---|---|
| 80 ms | 12 s | 23 s |
| 20 to 200 ms | 15 s | 67 s |
| 250 ms | 27 s | over 70 s, with or without a writer |

It is so with BBR and Reno, and with packets of 1,500 bytes. With batches of 100 KB in place of 1 MB it showed in only about a third of the runs. Writers waited less meanwhile than with 0.5.0.

**The cause** was read from the code, and not traced. It is older than the changes for speed, and probably a cost of [catching-up-buries-live-writes](catching-up-buries-live-writes.md).
The least window fell from 1 MiB for each connection to 256 KiB in all, so `LEAST_RATE` is no longer a lower bound. `Window::confirm` shrinks it for any answer that is 75 ms later than the quickest.
On a far link that takes no queue: jitter is enough, and so is one more round trip of TCP's slow start, on a connection that the growing window has just added.
`Background::usual_wait` allows for more only where there are writers, and `loses_ground` only where they are heavy.

**A fix to try.** Let the allowance grow with the quickest answer, and do not judge a connection's first ranges.
