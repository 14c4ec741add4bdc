# user-of-one-group-stops-the-mirror

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** Any user can act in a mirror's term.

**What is left:** At a standby, a user with few rights can act in the mirror's term. It can stop the cuts, or delete staged records with no audit line.

**Met:** under attack.

**Test:** `user-of-one-group-stops-the-mirror`, `user-empties-a-stage-and-leaves-no-audit-line`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A user with AlterConfigs on one group stopped the cuts, so that a right which the source had taken back stayed. It breaks P86, N81, Q33, Q37, N106.

**The cause,** by reading. `Planned::read` and `Copier::read` ask for no right.

**A fix to try.** Demand Alter on the cluster.
