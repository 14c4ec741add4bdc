# object-alarm-outlasts-short-epochs

**Status:** fixed. **Kind:** E.

**Found by:** the simulator.

**How it showed.** A corrupt object of a mirrored topic was put back, and its alarm stayed for as long as the mirror renewed the leader's epoch every few seconds. No record was lost. It was not shown on real processes.

**The cause.** A leader tested a bad object every 3 s, but took only one of three steps each time: the listing, the index, a block. A new epoch forgets what has been loaded, so none that was shorter than 6 s could end an alarm, unless a consumer read the object.

**The fix.** Each step follows the last at once. An object that stays bad now costs up to three requests every 3 s, where it cost one.

**The test.** `the_alarm_for_an_object_that_is_put_back_ends_although_no_epoch_lasts_long`.
