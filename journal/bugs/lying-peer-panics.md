# lying-peer-panics

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Peers are trusted to follow the protocol, and [the fuzzers](../fuzzing.md#limits) mostly make messages that do not decode. `fuzz/src/lies.rs` puts one number in the place of another, behind the signature, so that
the message stays well-formed. It picks rare kinds of message as often as common ones, tells up to three lies in a story, and repeats some. `cargo run --package shoal-fuzz --example lies 0 10000` runs it.

A first form, which picked messages evenly, found no panic in 300,000 stories. The present one found three faults in its first 2,000:

| Lie | What happened | Fix | Test |
|---|---|---|---|
| A record pins four billion partitions. | Every broker that applied it ran out of memory. | Only partitions that exist are pinned. | `packed::a_record_pins_only_partitions_that_exist` |
| A leader reports a log of 2^64 bytes. | The controller's sums overflowed, which is a panic in a development build. | Sizes are bounded where they come in. | `room::sizes_that_no_disk_could_have_overflow_no_sum` |
| Peers take a broker for down under a name that beats its own. | It came back under a new name, was told that it was down, and so on, as fast as the network went. | After ten comebacks at once, it ignores gossip for 100 ms after each. | `gossip::tests::a_broker_whose_later_run_…` |

Each test failed without its fix. With them, 25,000 stories found nothing, and nor did 4,500 new ones of an independent check. The story has three brokers, no groups, no damage and no logins, and a lie that changes the length of a packed entry only makes it unreadable. The fixes cost nothing.

**An entry that cannot be read** ended every broker that it was sent to, and a voter at each later start too, since it had stored it. Such an entry can never be skipped. So it is now refused with its whole message before it gets into the log,
with a warning. `message::tests::an_entry_that_cannot_be_read_is_refused_and_stops_no_broker` failed before. The cost is that each entry is unpacked and read through once more by each broker, which we did not measure.

No panic is known now, which proves no more than the stories above. Peers are still trusted: one that holds the secret and lies can delete every topic, or tell a broker that has not registered yet that its id is in use, which then exits and says so.
