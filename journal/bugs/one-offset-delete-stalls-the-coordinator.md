# one-offset-delete-stalls-the-coordinator

**Status:** open, no time. **Kind:** C.

**What is left:** One OffsetDelete in a group with huge subscriptions gets its coordinator fenced.

**Met:** under attack.

**Test:** `one-offset-delete-stalls-the-coordinator`.

**Found by:** an independent check of 0.3.0.

- `one-offset-delete-stalls-the-coordinator`: A user's classic group has 15 members whose subscriptions list 800,000 names each, within all limits. It sends one small OffsetDelete. On 0.3.0 it says: "the broker was silent for 10 s, and used 10 s of processor; broker 2 fenced: its data thread has been stuck for 3 s; 17 leaders moved; committed in 0.6 ms"

- **Cause.** `Classic::topics` parses and sorts every subscription (`Member::topics`). It does so twice, for `doubt` and for `delete_offsets`.
- **Fix.** Hold classic groups to the limit on pairs, or parse each subscription once, when its member joins.

No fix has been tried.
