# `shoal produce` as fast as kcat

It took three to ten times kcat's time. It read 256 KB, with three allocations for each line, and then waited for the answers. With keys it also opened a connection in each round for every partition beyond a leader's first.

Seconds for two million lines of 100 bytes, as ours and then kcat's in the same run, on a busy machine (`yardstick/backlog --rows 'lines*'`). Single runs.

| Step | No keys | Keys | No keys, zones 2 ms apart | Keys, the same |
|---|--:|--:|--:|--:|
| Before, with a tenth of the lines | 0.78, 0.22 | 2.98, 0.31 | | |
| A thread reads on, rounds grow to 4 MB, and each leader gets one request | 2.5, 1.8 | 2.3, 2.8 | 4.6, 1.9 | 3.5, 3.0 |
| Five batches of a partition in flight | 1.4, 1.3 | 1.1, 1.6 | 2.1, 1.5 | 1.8, 2.6 |

The brokers of the middle row lacked `TCP_NODELAY` on some links, so the last step gained less by itself than it seems to.

Without keys kcat has an easier job: it spreads the lines over all partitions, and is not idempotent. We keep them in one, in order.

It still works in rounds, so that a failure can say how many lines surely got through. A sliding window would gain the last third across zones, and needs a queue for each partition.
A round gets one attempt with everything in flight. Whatever that leaves goes the old way, one batch at a time, which is also where a batch that is too large is halved.
Rounds grow only while they take under half a second, since 4 MB would time out on a slow link or under a small quota.
