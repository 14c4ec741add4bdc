# stale-descriptions

**Status:** fixed. **Kind:** B.

**Found by:** an independent check.

An independent check changed a retention, and a broker whose metadata was late went on describing the old one without an error. So did a broker that reached no controller, and it did the same with ACLs, users and quotas.

These four requests now wait up to 2 s for an echo ([healthy-from-the-past](healthy-from-the-past.md)), and are never answered without one. A broker that believes in a controller then hangs up, so that the client asks another.
One that does not answers REQUEST_TIMED_OUT. `operators::a_broker_whose_metadata_is_late_describes_no_old_config` shows the first, and `operators::a_broker_that_reaches_no_controller_describes_no_old_config` the second,
which was an expected failure until then. Only the description of configs has those tests.

The seeds now check the whole rule from the operator's side (`sim/src/check/registers.rs`). Each config of a topic is a register: once a change is acknowledged, neither the metadata nor any description may show a value that
only earlier requests asked for. Brokers that cannot have heard of a change are asked for it. Seed 358 caught `operator-is-answered-from-the-past` by this check. A request that was never acknowledged may take effect at any time, as far as this check goes, so abandoned requests are still left to scripts.

**Cost.** While there is no controller, nobody can read a setting, an ACL, a user or a quota. A broker cannot tell that from being cut off. Kafka's brokers answer from their own metadata.
An independent check killed three voters of five: `shoal status`, `topic list` and `topic describe` still worked, and `settings` and `quota list` failed after 17 s.
