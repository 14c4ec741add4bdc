# paused-broker-does-not-follow-voters-that-went-back

**Status:** open, no time. **Kind:** C.

**What is left:** A broker that is paused while the voters go back to snapshots stays out until it is restarted.

**Met:** in rare faults.

**Test:** `paused-broker-does-not-follow-voters-that-went-back`.

**Found by:** an independent check of the fixes after 0.3.0.

It raises the alarm, but a minute later still reaches no controller. No record is lost. 0.3.0 does the same.

**The cause,** by reading: its image is of the lost history, so no entry fits, and it is sent no snapshot while the voters' log reaches back to its index.
