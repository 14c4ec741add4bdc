# Configs are stored as they were given

**The problem.** Our encoding has no field names, and `Settings` and `TopicConfig` went into records and snapshots field by
field. We noticed when `placement.peers` was added: older data folders no longer loaded, no format had been raised, and no
test failed. Every new key would have needed a new format, and so the whole cluster stopped at once.

**Options** (all reasoning; nothing here is worth measuring):

- *Raise the format with each key.* Honest, but it rules out a rolling upgrade for the commonest change there is.
- *Tell the controller each broker's version, and hold back what the oldest cannot read.* Needed one day for new kinds of
  record. With one version in existence it would be code that nothing exercises, so it waits for the first such record.
- *Store only the names and values that were given, and let each broker parse them.* Chosen.

An older broker keeps a name that it does not know, so its snapshots do not lose it. A value that it cannot parse, of a name
that it knows, is unreadable as any newer record is: taking the default for `retention.ms` could delete records.

**The price.** Defaults now live in the binary and not in the log, so one must never change.

`crates/metadata/tests/format.rs` pins the bytes of each kind of record and of an image. Messages between brokers, and the
files of partitions' logs, have no such test yet.
