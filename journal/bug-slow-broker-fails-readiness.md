# slow-broker-fails-readiness

**Status:** open, no time. **Kind:** E.

**What is left:** While one broker of three is slow on a busy machine, `/readyz` may fail on any of them for some tens of seconds. Nothing is lost. Do not restart a broker for failing `/readyz`. No test is marked for this.

The audit saw this in two runs on three brokers, on a busy machine: twice with seed 520314, and 56 times with seed 520334. While one broker was slow, `/readyz` said `catching_up` on that one and, in the second run, on the other two.
We did not trace it, and no fix was tried in this round.
