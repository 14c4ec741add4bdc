# many-users-stop-writes

**Status:** open, no time. **Kind:** D.

**What is left:** Several hostile users together can fill every turn of a broker, so that writes wait or fail. No test is marked for this.

Time is shared equally among users, so each further one shrinks an honest user's share ([scheduler](scheduler.md)). No fix was tried in this round.
