# upload-outlasts-its-topic

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds 920005530 and 920005941, at `ba9fd7fc`.

**How it showed.** An object that was being uploaded as its topic was deleted stayed in the store for ten minutes, although `erasure.deadline.ms` was shorter.

**The cause.** The controller's broker emptied the topic's folder at once, and again only after 600 s.

**The fix.** Within those 600 s it also empties the folder three times in each deadline.

**The test.** `an_upload_that_is_under_way_goes_with_its_topic`.

**The cost.** None with a deadline of half an hour or more. Below that, some more listings for each deleted topic.
