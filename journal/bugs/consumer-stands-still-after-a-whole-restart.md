# consumer-stands-still-after-a-whole-restart

**Status:** open, no time. **Kind:** C.

**What is left:** After all brokers are stopped and started, a consumer of librdkafka can read nothing for over a minute while the cluster is Healthy.

**Met:** in one fault.

**Test:** `clean-stop-lists-no-brokers`.

**Found by:** a run of all the cases.

On a busy machine the case failed in four of six runs, and in three of six on 0.3.0. No client was told of no brokers, which is the bug that the case was written for.

**The cause,** from the client's own log in two runs, is [its deadlock](librdkafka-deadlock.md). As the brokers stop, leaders change, and the consumer asks where an epoch ended. It then finds all brokers down, and retires their handles in order to bootstrap again.
The last line of its main thread was the failure of that question, both times. No stack was taken.

**A fix to try.** Brokers that all stop together need hand nothing over, and would then begin no epoch.
