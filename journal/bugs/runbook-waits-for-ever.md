# runbook-waits-for-ever

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: after a take-over the runbook waited for `No leader for`, which never comes if every partition has a leader. It also left out that
a partition whose copies were all lost needs `shoal force-leader` again, once its brokers are back with empty disks.

The wait now ends after two minutes, and the second command is named. The test of the runbook runs the wait, but only where it ends early.
