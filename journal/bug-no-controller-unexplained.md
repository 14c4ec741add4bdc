# no-controller-unexplained

**Status:** open, no time. **Kind:** C.

**What is left:** In one run of 1,000 brokers on one machine, most had no word of a controller for 25 s. Give the voters CPU of their own. No test is marked for this, since nobody has made it happen again.

Two causes of such waits were found and mended afterwards ([starved-voters](starved-voters.md)). That run was not repeated, so we do not know that they were its causes. No fix was tried in this round.
