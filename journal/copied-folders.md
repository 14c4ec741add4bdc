# Starting from copied folders

**The problems.** With every folder replaced by a copy of a backup, the cluster said Healthy and lacked 10 of 110 acknowledged records (`every-folder-is-restored-by-copying`). And backups that were started for
a drill, at new addresses and with a `--join` of their own, called the addresses in their folders. The copy of a stopped broker joined the real cluster, and the real broker was then refused (`drill-stays-apart`).

## Only an operator knows what a copy is

A voter's log notes when its file was made, so it knows when it is a copy. But a backup and a folder that was moved have the same bytes, and only the backup has lost anything.

| Option | |
|---|---|
| Go on, as before | A silent loss. Leader epochs and producer ids are given out twice. |
| Go on, with a leap and an alarm | Copies would outvote an original that is merely late, and every move would raise a false alarm. |
| A flag on the broker | It stays in the unit file, and answers for the next restore too. |
| **Wait for `shoal adopt`** | Chosen. It travels as [`shoal init`](founding.md) does, and names the run that it is for. |

A voter on a copy does not stand until it has heard from a voter on an original, or has been told. So moving folders one at a time needs no command. For backups, one voter takes over from the furthest log that answers, with the leap of
epochs and producer ids that `--take-over` has, and a loss alarm. With `--moved` it only stops counting itself as a copy, which frees the rest.

The first draft told any voter that still waited. Had that one been cut off from the first, both would have taken over. The command now tells nobody while any broker that it asks has a controller or an original vote.
Two more mistakes were ours. The simulator found that a packet which an original had sent before the restore freed a copy, so only what is addressed to the present run counts. And we had exempted a disk whose machine
remembers later decisions, meaning rolled-back devices. That is also every restore without a reboot, as the runbook's test showed.

**Cost.** Moving every voter's folder at once needs a command, also for a cluster of one. `shoal up` runs it, and takes copies for backups. A device that is rolled back has no new files, and [cannot be told from a power cut](bugs/rollback-unseen.md).

The same holds for [logs that are copied without the voters' metadata](bugs/copied-logs-pass-for-moved.md).

## A copy beside the original

| Option | |
|---|---|
| Copies speak only to their join list, and adoption gives the cluster a new id | Our first plan. But a clone of a device, the usual drill in a cloud, does not know that it is a copy. It also breaks pinned ids. |
| Hold any broker whose address and `--join` have both changed | Cloned volumes in another Kubernetes namespace have the same `--join` as written. And renumbering a cluster would need a command. |
| Advise a new secret | It works, for those who read it. |
| **The receiver decides** | Chosen. It stores nothing, and needs no command. |

Every message between control threads carries the first three addresses that its sender's `--join` resolves to. A broker hears a sender whose address it knows, or whose list names an address that it knows: its own, a seed's, a
contact's or a registered broker's (`quorum/src/site.rs`). A broker that has moved passes by its list, and pods that all move pass by sharing one. A copy with a list of its own passes neither test, and gets no answer. The cluster never calls it, so it learns nothing either.
[A list that leads to a member by another address](bugs/newcomer-is-taken-for-a-copy.md) passes too. Links between data threads already demand a registered run.

**Cost.** 24 bytes a message with IPv4, by arithmetic, and one look-up. A broker that changes its address while its `--join` names only brokers that are gone is not heard, and the others' logs say so.
A copy whose `--join` names the real cluster is a broker that was moved there, and joins. Until a drill has fenced the brokers that were not restored, it tells its clients their real addresses.

**Tests that changed.** `voters_whose_files_were_all_copied_go_on_together_and_are_then_doubted_no_more`, the tests of old formats' folders and the bench's test of a lost write start from copies, and now run `adopt --moved`. They demand the same as before.

## What the join list cost

Three addresses added 26 bytes to every message. That took ordinary ones past the 256 bytes that a starved voter of the simulator reads for nothing, and
`a_new_controller_is_not_deposed_while_it_works_through_the_loss_of_the_last` failed with 7 of 12 other dice. With digests of four bytes it failed with none of 12.
