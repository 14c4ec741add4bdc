# standby-gets-a-commit-before-its-output

**Status:** open, no time. **Kind:** A.

**What is left:** A standby can get a group's commit before its output, so after a lost site that work is never done.

**Met:** in one fault.

**Test:** `standby-gets-a-commit-before-its-output`, `late-marker-makes-a-standby-skip-work`.

**Found by:** an independent check of 0.3.0.

- `standby-gets-a-commit-before-its-output`: A program assigns itself t, writes to `out` and commits. The mirror cannot reach the leader of `out`, and the site is lost. On 0.3.0 it says: "the standby's group is past 100 trips, and it has 0 invoices"
- `late-marker-makes-a-standby-skip-work`: M6, X3. A broker is down, so a commit's marker waits in a topic that needs three copies. The site is then lost. On 0.3.0 it says: "the standby's group is past the trip, and its invoice is aborted there"

**Cause:** A standby gets a group's offsets before their output, so after a forced promotion that work is never done. (a) The mirror trusts markers to come within 3 s, and one silent machine takes about 3 s to fence. (b) A group without members, as of an application that assigns itself its partitions, counts as stopped once its commits stand still between two looks, about a second apart, and then does not wait at all. M6.

**A fix to try:** Drop the timer: wait until the transactions that were open have ended. Let every group trail, and copy at once only in a planned promotion.

No fix has been tried.
