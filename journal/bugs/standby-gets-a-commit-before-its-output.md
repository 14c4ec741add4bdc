# standby-gets-a-commit-before-its-output

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `standby-gets-a-commit-before-its-output`: A program assigns itself t, writes to `out` and commits. The mirror cannot reach the leader of `out`, and the site is lost. On 0.3.0 it says: "the standby's group is past 100 trips, and it has 0 invoices"
- `late-marker-makes-a-standby-skip-work`: M6, X3. A broker is down, so a commit's marker waits in a topic that needs three copies. The site is then lost. On 0.3.0 it says: "the standby's group is past the trip, and its invoice is aborted there"

**The cause.** The standby kept one commit for two uses. A group without members got its newest at once, and any other after three seconds without a marker.

**The fix.** The coordinator keeps [a safe commit beside the newest](../two-commits.md), and a forced promotion goes back to that. The timer is gone. This needs cluster version 11 at the standby: before it, a stopped group still has only its newest.

**The tests.** The cases, and `crates/api/tests/api/mirrored.rs`. The case of the late marker now asserts that a marker was late.

**The cost.** While one partition is behind, or one transaction stays open, a forced promotion makes every group repeat its work from then on.
