# consumer-stands-still-after-a-whole-restart

**Status:** open, no time. **Kind:** C.

**What is left:** After all brokers are stopped and started, a consumer of librdkafka can read nothing for over a minute while the cluster is Healthy.

**Met:** in one fault.

**Test:** `clean-stop-lists-no-brokers`.

**Found by:** a run of all the cases.

On a busy machine the case failed in four of six runs, and in three of six on 0.3.0. No client was told of no brokers, which is the bug that the case was written for. The cause was not traced.
