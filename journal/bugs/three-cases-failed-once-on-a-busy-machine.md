# three-cases-failed-once-on-a-busy-machine

**Status:** open, not reproduced. **Kind:** E.

**Feature:** admin. **Title:** Three cases have each failed once, for no known reason.

**What is left:** Three cases of CI have each failed once on a busy machine, and none is traced.

**Met:** in rare faults.

**Found by:** a run of all tests beside builds and other tests.

| Case | How it failed | Idle cores | Later runs |
|---|---|--:|--:|
| `objects-wait-for-a-claim-after-a-blackout` | An assertion without words, after 8.8 s. The one that compares the records now has words. | 42% | 18 held |
| `share-locks-run-out-unless-renewed` | A second delivery's lock of 2 s ran out too. | 0% | 4 held |
| `stale-broker-of-kafka-keeps-a-short-retention` | A time-out, before any verdict | 16% | 1 held |
