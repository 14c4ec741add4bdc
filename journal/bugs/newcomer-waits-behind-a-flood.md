# newcomer-waits-behind-a-flood

**Status:** open, no time. **Kind:** E.

**Feature:** security. **Title:** A new connection waits for seconds behind a flood.

**What is left:** If a broker is short of processor time while a stranger floods it over thousands of connections, a new connection waits 3 s or more for its first answer. Standing connections go on, and nothing is lost. Give brokers cores of their own, and keep strangers from their ports.
The case of this name is expected to fail.

**Met:** under attack.

**Test:** `newcomer-waits-behind-a-flood`.

**Found by:** an independent check of the promises, at `4cce615`.

**How it showed.** The storms 940601 and 910612 failed `writes_go_on_through_restarts_and_attacks` at a load average of 200, as 910601 had at `d6bdc8e`. Their probes connect anew for each write. Some of the gaps were the prober's own pauses, and eleven in 910612 are only partly explained.
On purpose, with the broker on one core beside 0, 4, 8, 16 and 24 busy loops, the longest wait was 0.14, 0.64, 0.86, 2.7 and 2.8 s. Without the flood it was 0.05 s.

**The cause** is inferred. A newcomer is a stranger too until it has logged in, so it takes its turn behind the flood's new connections, which cost about 0.1 s of the broker's processor. Nothing was tried.
