# moved-groups-later-output-is-lost

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.4.0.

**How it showed.** A group had moved to the standby, and wrote its invoices to the source. They lagged, the group committed, and the site was lost. The forced promotion ended with 0, with none of 100 invoices, and the group redid no order.

**The cause.** The standby confirmed a moved group's commit at once.

**The fix.** With [terms and cuts](../mirror-terms.md), such a commit is confirmed only once a cut has all that was written before it. A forced promotion removes the group's members, so they go on from that commit. See the case `moved-groups-later-output-is-lost`.
