# bounds-can-be-passed

**Status:** open, no time. **Kind:** D.

**What is left:** The bounds on a broker's memory add up to over 1 GB, and a new coordinator loads groups past its limit. No test is marked for this.

[request-costs](request-costs.md) lists what is counted. No fix was tried in this round.
