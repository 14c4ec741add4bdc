# backup-from-when-alone

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A broker that was restored from a backup of when it was the only voter elected itself after a second, and began a second history.

It was mended already, by [the roll call](../forgetful-voters.md#a-disk-from-when-there-was-one-voter), and its case holds at `a1e97be`.
`a_disk_from_when_its_broker_was_the_only_voter_waits_for_all_that_it_knows_of` holds the rule. It costs a true only voter a wait for the brokers that it knows of.
[A disk that knows of nobody](lone-voter-forks.md) is another matter.
