# false-loss-alarms

**Status:** partly fixed. **Kind:** B.

**What is left:** A replica that missed an override, or more than eight unvouched elections, may set aside records that the cluster still has, with an alarm. Nothing is lost: compare the file with the topic. `a_log_that_has_missed_many_elections_is_doubted_no_further_than_they_call_for` shows it.

A loss alarm says that records may be lost, and there were two ways for it to be raised when none was.

A single copy that came back on another disk raised one even if it had been empty, or was only unmounted. [It now waits](bug-single-copy-unmounted.md), and raises none if its disk returns.
`a_single_copy_waits_for_its_disk_to_be_mounted` in `crates/sim/tests/scripts/own_word.rs` holds that.

A lineage keeps eight unvouched elections, and merges older ones towards more doubt. Being exact would take a list without a bound in every partition's metadata. That was not tried.

This round added a third way. [After a take-over](bug-old-replica-after-take-over.md), a log from before it that is dropped without being compared is set aside, as after a forced leader. One seed showed
that for a replica which had been removed just before. The take-over has raised an alarm of its own by then.
