# status-misjudges-damage

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

`shoal status` could not tell a damaged copy from one that was catching up, and said that writes may be refused. The metadata had only the replica's standing.

Brokers now report their damaged logs, and which of those have caught up. The status names those brokers, says what the mend needs, and counts such a copy as one that takes
writes. It is not Healthy meanwhile. Tests: `a_damaged_copy_is_named_and_takes_writes` of the status, and the script
`a_damaged_copy_takes_writes_while_only_the_third_could_repair_it_and_nobody_vouches_for_it`, which checks the report. A broker lists at most 16 such copies, and of any
others the status still says that writes may be refused.
