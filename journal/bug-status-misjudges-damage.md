# status-misjudges-damage

**Status:** partly fixed. **Kind:** B.

**What is left:** While a damaged copy is the second of two that are up, and the other cannot mend it, the status still says that writes "may be refused", though they are taken. The script named below reaches that state.

`shoal status` could not tell a damaged copy from one that was catching up, because the metadata had only the replica's standing.

Brokers now report their damaged logs. The status names those brokers, says what the mend needs, and is not Healthy meanwhile. The case
`damage-called-healthy` shows that, and the script `a_damaged_copy_takes_writes_while_only_the_third_could_mend_it_and_nobody_vouches_for_it` checks the report.
With the third copy down, a mend no longer waits, so the state in which the status says that writes "may be" refused usually lasts a moment.
