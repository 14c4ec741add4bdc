# upload-outlasts-its-topic

**Status:** open, no time. **Kind:** E.

**Feature:** tiering. **Title:** An upload can outlast its deleted topic by ten minutes.

**What is left:** An object that is being uploaded as its topic is deleted can stay in the store for ten minutes, even if `erasure.deadline.ms` is shorter.

**Met:** in one fault.

**Test:** `an_upload_that_is_under_way_goes_with_its_topic`.

**Found by:** the simulator's seeds 920005530 and 920005941, at `ba9fd7fc`.

**The cause.** The controller's broker empties the topic's folder at once, and does not wait for uploads that have begun. It empties the folder again after 600 s (`SECOND_PASS_S`), whatever the deadline.
It takes no fault, only a deadline far below the default of seven days. `a_deleted_topic_is_emptied_again_after_a_late_upload` shows that the object then goes.

**A fix to try.** One more pass, after a part of the deadline.
