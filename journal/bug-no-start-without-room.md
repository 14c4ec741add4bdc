# no-start-without-room

**Status:** open, no time. **Kind:** C.

**What is left:** A new broker whose disk has no free byte exits, and says so. Free some room. No test is marked for this.

It cannot make its data folder. No fix was tried in this round.
