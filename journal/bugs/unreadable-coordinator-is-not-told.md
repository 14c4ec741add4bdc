# unreadable-coordinator-is-not-told

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A stored commit's key was made nonsense in its segment, with a sound checksum and seal. The broker logged that it cannot read it, refused those groups, and was Healthy.

**The cause.** The coordinator told nobody but the log.

**The fix.** The status says Failing, and names the broker, for groups and for transactions. The broker itself says so at any cluster version. From version 11 it puts that on record, in two more bits of `Refusals`, so that every broker does.

The same report named compaction, which keeps a batch that it cannot decode. It already keeps the tombstones behind such a batch too.

**The tests.** The case, and `what_only_the_answering_broker_knows_takes_healthy_back`.

**The cost.** None. The groups stay refused, since to skip the record could bring an older value back.
