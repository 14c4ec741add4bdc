# right-timestamps-are-refused

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** All clocks fell two hours behind, and the brokers restarted one by one. A right timestamp then got INVALID_TIMESTAMP.

**Cause.** Only a run that had seen the clocks leap still knew the date from before.

**Fix.** From cluster version 11, a broker that is asked for its clock also tells that date, and whoever hears it passes it on (`membership/src/clocks.rs`). That ends a week after the leap, which may as well have been a correction.
A date on disk would not say how long the broker had been down, nor help a new one. [Where no broker remembers](clocks-that-were-always-behind-refuse-right-timestamps.md) has its own entry.

**Tests.** The case, and `a_broker_that_starts_after_all_clocks_were_set_back_takes_the_true_date_for_a_week`.

**Cost.** A new datagram, only in that week. If the clocks had been ahead, timestamps as far ahead are taken for that week, even after restarts.
