# zero-hours-empty-topics-amid-an-upgrade

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** Amid an upgrade, a default retention of zero hours still empties every topic.

**What is left:** While the controller runs 0.5.0, the new command and new brokers pass `log.retention.hours=0` on without a question, and every topic without a retention of its own is emptied. Give -1 for no limit.

**Met:** in one fault.

**Test:** `zero-hours-empty-topics-amid-an-upgrade`.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** Two of three brokers were upgraded, and the controller was not. The new `shoal settings set log.retention.hours=0`, sent to the new brokers, said that it was done, and 0 of 100 records were left. The changelog says that it can no longer be set. It breaks N4. With every broker upgraded the case holds.

**The cause.** `refuse_zero_retention` runs only in the controller. The broker that forwards the request does not check, and `slip_in_retention` still knows neither hours nor minutes.
