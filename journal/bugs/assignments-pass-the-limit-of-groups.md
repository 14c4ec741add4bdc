# assignments-pass-the-limit-of-groups

**Status:** open, no time. **Kind:** C.

**What is left:** If a topic grows under many groups, their assignments can take gigabytes.

**Met:** under attack.

**Test:** `assignments-pass-the-limit-of-groups`.

**Found by:** an independent check of 0.3.0.

- `assignments-pass-the-limit-of-groups`: 1,500 groups of the consumer protocol subscribe to a topic of one partition. It grows to 20,000, and each sends one more heartbeat. On 0.3.0 it says: "the broker grew by 2179 MB, and refused nothing"

- **Cause.** `Consumer::assign` and `Member::reconcile` never look at `cx.room`. Only a profile's growth is checked. The assignments are saved, so the next coordinator would load them.
- **Fix.** Let no target grow beyond the room.
- **Elsewhere, by reading.** A member can also swap a missing topic for a large one whose name is as long. `Patterns` keeps a list of matches for each pattern, which `Consumer::bytes` leaves out.

No fix has been tried.
