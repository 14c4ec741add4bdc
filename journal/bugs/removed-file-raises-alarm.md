# removed-file-raises-alarm

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Removing the newer of two set-aside files raised a new loss alarm for the older one. The controller took any other name for a new loss.

It now raises none if the newest file's number and the count of files have both fallen. A broker numbers its next file above the one that the
metadata names, so a new loss never has a lower number. No format changes.

The case failed before the fix, and holds with it. The test is `admin::removing_the_newer_set_aside_file_raises_no_alarm_for_the_older`.
