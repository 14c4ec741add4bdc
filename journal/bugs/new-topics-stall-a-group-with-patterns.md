# new-topics-stall-a-group-with-patterns

**Status:** open, no time. **Kind:** C.

**What is left:** Thousands of members with patterns, and as many new topics, stall each coordinator in turn.

**Met:** under attack.

**Test:** `new-topics-stall-a-group-with-patterns`.

**Found by:** an independent check of 0.3.0.

- `new-topics-stall-a-group-with-patterns`: 2,000 members of one group subscribe by a pattern that matches nothing yet. Then 20,000 such topics are made, and one member sends a heartbeat. In the control the topics come first. On 0.3.0 it says: "the broker was silent for 20 s, and used 21 s of processor; no event"

- **Cause.** `set_profile` in `groups/src/consumer/beat.rs` checks `MOST_SUBSCRIPTIONS` only when a member asks for more. `Consumer::assign` then walks all pairs, with an ACL check for each. The group is stored, so the next coordinator does the same.
- **Fix.** Bound the pairs in `assign`. Work out each pair of pattern and user once.

No fix has been tried.
