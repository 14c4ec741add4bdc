# The commands of daily work

A move from Kafka, tried as a new user would, could not read from a time, see a header, filter by key or skip one record.

**Units are the command's, and not the broker's.** A broker that took `30d` would have to tell it back. Kafka's tools and Terraform parse a
number there, and compare it with what they sent. So the command converts, by the `ms` or `bytes` in the name, and says what it sent.
`6M` is refused: lower-casing it would turn six months of retention into six minutes.

**`--config` names both a file and, in Kafka, a topic's config.** It means the latter only if what precedes `=` is one of the 37 names.

**`shoal group why` needs nothing new of the brokers.** It looks at the commits for 7 s, since stock clients commit every 5. It cannot know a record's
arrival, by which it ages, so its date assumes that the timestamp is that. It prints the command that skips, and does not run it: the group must
be stopped first, and the record at the commit need not be the one that the application fails on.

**Many patterns.** librdkafka joins a subscription's patterns, and forty passed the 1,024 bytes. The first fix also doubled the compiled size and the automaton's
cache, for a hundred. `a_pattern_that_visits_ever_new_states…` then failed, rightly: the cache bounds the work of one turn. So only the length grew, and sixty fit.

**A joining member that spins.** Java repeats a refused heartbeat at once, up to 13,400 times a second. Holding it until the coordinator has loaded, as a commit is held, would
have needed the fences of late requests. The refusal is only told 100 ms later.
