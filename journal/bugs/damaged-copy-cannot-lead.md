# damaged-copy-cannot-lead

**Status:** fixed. **Kind:** E.

**Found by:** the audit, before the survey of `a6a1108` listed it.

A damaged copy was mended only once two others were in sync, since mending meant cutting it. With the third replica down it stayed suspect, and could not lead.

A mend now destroys nothing, so it needs only one other copy ([mending](../mending.md)). Test: the script `a_damaged_copy_is_repaired_while_the_third_is_down_and_can_then_lead`.
The script that it replaces demanded the opposite of the old code, and passed. A copy that no replica that is up can mend still waits, as it must.
