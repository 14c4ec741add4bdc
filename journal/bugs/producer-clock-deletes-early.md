# producer-clock-deletes-early

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the known ways to lose data, at `cfeff3c`.

**How it showed.** One producer's clock was eight days behind, and every setting was the default. Its 100 acknowledged records were gone after 302 s of a week's retention. Kafka 4.4 deleted them after 9 s, but Shoal had promised that no single clock can.

**The cause.** Such records look like a backfill, which stayed only for `retention.grace.ms`.

**The fix.** [Only running time permits deletion](../running-time.md), unless that setting is given.

**The tests.** The case `producer-clock-deletes-early`, and `deletion::no_timestamp_shortens_a_records_stay` among the store's.
