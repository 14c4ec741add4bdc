# Cases that failed now and then

CI refused `10f6491e4` for three cases that had passed in two full runs of nearly the same code. Only the end of its output was kept, with their names and no reasons.
A run now ends with one line for each failure: its first panic, or its last words.

We had taken such failures for starvation, and were wrong. Repeated eight at a time on five cores, each case failed within a hundred runs, and each had a race of its own.

| Case | Failed in | Cause | Its replacement |
|---|--:|---|---|
| `stuck-leader-gives-no-error` | 5 of 80 | It stopped the data thread just after a write, and so sometimes amid a sync. To the broker that is a disk that hangs: another thread takes the turns, and refuses the write in time. So the bug that it is expected to show did not show. | It stops the thread again until that is between two turns. `hung-thread-is-not-live` shares this. |
| `share-locks-run-out-unless-renewed` | 7 of 110 | Java's background thread can go on fetching for the member that sleeps. That member then gets the record a second time, and sees it only when the second lock has run out too. Every answer is right. | It also takes that one history, if the times prove it: the second delivery was seen only after the sleeper woke, and the third came two locks after the first. |
| `send-after-a-refusal-commits-half-a-transaction` | 2 of 200 | [One of twelve producers failed amid its commit](bugs/dead-bystander-ends-a-transactional-kafkajs.md). Its open transaction hid the others' records from the reader, which the case took for their loss. | It aborts what is left open before it reads. A confirmed commit that was still open would lose its records by that, and fail the case. |
| `objects-wait-for-a-claim-after-a-blackout` | 1 of 48 | It read the status the moment that a broker's metric rose, but that broker's report to the controller waits 100 ms first. | It allows both the 10 s that it allowed the metric. |
| The same | 2 of 129 | It wrote without a producer id, and repeated a write that a returning leader had cut off. With the writes put off to meet that move, 9 runs of 48 had a record twice, and none lacked any. | It numbers its writes, and held in all 108 such runs. Other callers of `fill_tiered` without a writer may share this. |

`a_broker_whose_wal_crawls_is_demoted` failed for [a bug of Shoal's](bugs/crawling-leader-once-answered-late.md), and `other-clients-wait` for [a regression](bugs/kafkajs-waits-for-its-idle-fetchers.md).

Cases now time their own waits by the monotonic clock. They read the wall clock only to compare it with a timestamp, a token, a file's date or another process's.
