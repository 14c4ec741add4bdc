# twin-unseats-live-broker

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A new broker was given a live one's id, and a firewall lay between them. After 8 s of unanswered knocks it registered, and the live one exited with a topic's only copy.

The newcomer decided by itself that the other was dead. Now only the controller decides (`crates/membership/src/witness/presence.rs`). It takes a registration from another address once
its own witness has found the run on record gone or silent, and no other witness hears it. While that run is heard, it tells the newcomer so, which exits after 8 s of that. The newcomer no longer knocks.

`a_newcomer_does_not_take_the_id_of_a_live_broker_that_it_cannot_reach` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `twin-is-registered`.

The cost is a new kind of message, `IdInUse`. A twin still takes the id of a broker that no witness has heard for 3 s, since that is how a dead broker is replaced.

An independent check on real processes tried a twin while UDP was blocked, while the live broker was cut off from the controller, and while it stalled for 2 s. None took the id.
