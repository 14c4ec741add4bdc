# single-copy-unmounted

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A lone broker started before `logs` was mounted, and acknowledged offset 0 again. Mounting the disk then hid those records.

A single copy won its election even when it was blank, [by choice](../blank-disks.md#knowing-that-a-disk-is-blank). That exception is gone, and so is its alarm. The partition waits for its disk, the status says so,
and `force-leader` starts it afresh.

`a_single_copy_waits_for_its_disk_to_be_mounted` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `blank-single-copy-elects`. The seeds' disasters now demand that a single copy serves what it still held.

The cost: after a single copy's disk is replaced, or its write-ahead log is found damaged, its partitions are offline until an operator runs `shoal force-leader`, once for all of them.
