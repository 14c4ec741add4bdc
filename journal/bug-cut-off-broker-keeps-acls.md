# cut-off-broker-keeps-acls

**Status:** open, no time. **Kind:** D.

**What is left:** A broker that is cut off from the controller goes on serving reads and writes by ACLs that were taken back meanwhile. `open_bugs::cut_off_broker_keeps_acls` is expected to fail.

It checks them against its own metadata, since the brief wants a whole in-sync set to go on without a controller. No fix was tried in this round.
