# late-answers-pass-for-healthy

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** The status can be Healthy while a leader's answers come too late for its clients.

**What is left:** With `slow.broker.detection.enable=false`, a leader whose packets take 3 s passes for Healthy, although producers with a time-out of 5 s get no answer in time. Nothing is lost. Leave that setting on.

**Met:** in rare faults.

**Test:** `and_if_only_its_answers_come_too_late_for_its_writers`.

**Found by:** a script of `write_stalls.rs`, when it got back its time-out of 5 s.

**The cause.** The leader acknowledges each write after 2.9 s, and its answer takes as long again. 0.5.0 failed every write after 2.8 s, and so said Failing. A write [now waits while its partition makes progress](../admission-by-delivery.md), and a stock client's succeeds here.

**A fix to try.** Count a write as overdue if its wait and the measured round trip add up to more than its time-out.

It breaks P75.
