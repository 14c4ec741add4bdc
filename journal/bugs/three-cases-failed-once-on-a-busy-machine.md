# three-cases-failed-once-on-a-busy-machine

**Status:** open, not reproduced. **Kind:** E.

**Feature:** admin. **Title:** Two cases have each failed once, for no known reason.

**What is left:** Two cases of CI have each failed once on a busy machine, and neither is traced.

**Met:** in rare faults.

**Found by:** a run of all tests beside builds and other tests.

| Case | How it failed | Idle cores | Later runs |
|---|---|--:|--:|
| `share-locks-run-out-unless-renewed` | A second delivery's lock of 2 s ran out too. | 0% | 4 held |
| `stale-broker-of-kafka-keeps-a-short-retention` | A time-out, before any verdict | 16% | 1 held |

**A third has been traced.** `objects-wait-for-a-claim-after-a-blackout` failed again on an idle machine, and then in one of 48 repeats. It read the status the moment that a broker's metric rose, but that broker's report to the controller waits 100 ms first.
Nothing promises that they agree at once. The case now allows both the 10 s that it allowed the metric, and a second reader found that as strict on all that is promised.
Two of 129 repeats on a busier machine then found that the records differed. The case wrote without a producer id, and repeated a write that the returning preferred leader had cut off, so one record was there twice.
With those writes put off to meet that move, 9 runs of 48 had one twice, and none lacked any. The case now numbers them, and still demands each record exactly once. It then held in all 108 such runs. Other cases that call `fill_tiered` without a writer may share this.
