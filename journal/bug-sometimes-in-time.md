# sometimes-in-time

**Status:** open, no time. **Kind:** E.

**What is left:** A broker that is mostly too slow, but now and then does a job in time, is judged only against its peers, and may keep writes waiting. Drain it. No test is marked for this.

A stall ends with any job that is on time ([useless-brokers](useless-brokers.md), [calm](calm.md)). No fix was tried in this round.
