# group-hides-refusal

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user who might not describe a group was told that it had no members and no offsets. The client never looked at the groups' error codes.

It now checks the code of each group in all three answers. A group that is forbidden is left out and named in an error, and any other
refusal counts as a broker that did not answer. As in Kafka, offsets of topics that the user may not describe are not shown.

The case failed before the fix, and holds with it.
