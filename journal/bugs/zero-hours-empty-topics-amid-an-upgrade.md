# zero-hours-empty-topics-amid-an-upgrade

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** Two of three brokers were upgraded, and the controller was not. The new `shoal settings set log.retention.hours=0`, sent to the new brokers, said that it was done, and 0 of 100 records were left. The changelog says that it can no longer be set. It breaks N4. With every broker upgraded the case holds.

**The cause.** `refuse_zero_retention` runs only in the controller. The broker that forwards the request does not check, and `slip_in_retention` still knows neither hours nor minutes.

**The fix.** The command objects to zero hours and minutes too, as `only_a_bare_retention_that_nobody_means_is_a_slip` demands. The case of this name failed before. Kafka's tools are protected only once the controller is upgraded.
