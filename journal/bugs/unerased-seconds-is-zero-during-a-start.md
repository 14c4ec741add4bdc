# unerased-seconds-is-zero-during-a-start

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of the store, as a lead.

**How it showed.** A broker restarted within a minute of a topic's deletion. While it read its logs, `shoal_unerased_seconds` was 0, which says that nothing deleted is left. Its files still held the record.

**The cause.** The control thread answers for the metrics from its first moment, and showed zeros for all that the data thread had yet to report.

**The fix.** The metric is absent until the first report. The other figures of that report count from the start, or describe work under way, so zero is true of them.

**The test.** The case.
