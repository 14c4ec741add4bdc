# franz-go-deletes-two-topics

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `franz-go-deletes-two-topics` the answer to one DeleteTopics is lost, and the application makes the topic again. The client's repeat took that too, with 100 records.

**The cause.** The repeat comes over a new connection, from a client that is there, so no fence holds against it.

**The fix.** For two minutes a broker remembers each deletion by name whose connection fell silent for half the request's time-out, or closed before the answer. It refuses that client id's next deletion of the name
with POLICY_VIOLATION, which no client retries. If the controller was replaced within 10 s of a deletion, every broker does so, for any client. Holding the name instead would stop all who make a topic anew.

**The tests.** The case, and `crates/api/tests/api/late_changes.rs`.

**The cost.** An innocent second deletion in those circumstances must be asked for again. [Some repeats](stock-client-repeats-a-deletion-unnoticed.md) still pass.
