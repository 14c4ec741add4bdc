# bounds-can-be-passed

**Status:** open, no time. **Kind:** D.

**What is left:** The bounds on a broker's memory add up to over 1 GB, and a new coordinator loads groups past its limit. Give a broker 2 GB if its clients may be hostile. `limits::a_coordinator_takes_over_no_more_groups_than_it_has_room_for` is expected to fail.

[request-costs](request-costs.md) lists what is counted. No fix was tried. A coordinator that refused to load would leave honest groups without one, so the fix is to keep offsets on disk, or to bound groups for the whole cluster.
