# shared-limits-used-up

**Status:** open, no time. **Kind:** D.

**What is left:** One user can use up the fetch sessions, the groups' room or the admin queue, or stall a broker by making topics. Give rights sparingly. No test is marked for this.

Those limits are for the whole broker, and not for each user. No fix was tried in this round.
