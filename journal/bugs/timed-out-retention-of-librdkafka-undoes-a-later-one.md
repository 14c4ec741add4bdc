# timed-out-retention-of-librdkafka-undoes-a-later-one

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `timed-out-retention-of-librdkafka-undoes-a-later-one` a change to a short retention times out, and its client stays connected. It arrived after a week had been confirmed, and all 100 records expired.

**The cause.** The probe takes an open socket for a client that waits.

**The fix.** The controller says whether a fenced change is *grave*: it deletes, keeps records or offsets for less long, sets a password or grants a right. A broker refuses such a change if it was overtaken during a silence of its connection.

That alone failed when the application had tried three times. TCP sends the rest only once the first is acknowledged, so the second try passed for a retry after the refusal.
So the doubt lasts for a second after the silence, a refusal waits 200 ms, and a request that arrives before it is sent closes the connection.

**The tests.** The case, `timed-out-retries-of-a-retention-undo-a-later-one`, `timed-out-retention-follows-a-harmless-one`, `crates/api/tests/api/late_changes.rs` and `crates/controller/tests/decisions/fencing_tokens.rs`.

**The cost.** An innocent client gets NOT_CONTROLLER once for such a change, if another connection has changed the same thing while its own was idle. Some libraries hand that to the application.
No byte is new: the field for a namesake's deletion says it. [Other changes](given-up-change-undoes-a-later-one.md) are still obeyed.

**Since then** one held read [has defeated the rule of the silence](short-retention-is-held-behind-a-read.md), and the connection's opening has replaced it.
