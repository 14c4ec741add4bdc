# one-refused-record-fails-all-later-transactions

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the gateway.

**How it showed.** With no fault of a broker, a send has a record of 2 MB for one leader and a small one for another. It gets MESSAGE_TOO_LARGE, and is aborted. The next five transactions all get UNKNOWN_PRODUCER_ID. On 0.5.0 they commit, and so they do without the large record.

**The cause.** By reading: KafkaJS takes back the sequence of the stored batch too. `Writers::shown` allows that if the failure was noted before the abort's marker. But `Caller::take_finished` keeps the failure until the tunnel's next write, so `note_failure` records an end of the log that is past the marker. Each refusal that follows is told as late.

**The fix.** A transaction that is redone after a final error now gets through its tunnels. [The gateway](../gateway.md) got that while this check ran on an earlier build. The case of this name failed on that build, and held in one run after.
