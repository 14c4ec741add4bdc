# clone-with-its-memory-is-the-original

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** A clone with its machines' memory deletes the original's objects.

**What is left:** A clone of a majority of the voters' running machines, with their memory, deletes its original's objects. Give such a clone a copy of the object store.

**Met:** in rare faults.

**Two histories:** In one, the voters are paused and go on. In the other they are paused, copied with their memory, and both copies go on. Each copy has the same bytes in its memory and on its disks as the cluster of the first history, which must go on deleting. The original calls the objects missing once it comes to them.

**Test:** `a_clone_with_the_memory_of_its_voters_leaves_its_originals_objects_alone`.

**Found by:** an independent check of 0.4.0, as the rest of [drill-deletes-production-objects](drill-deletes-production-objects.md).

A [timeline](../timelines.md) begins when the voters' machines no longer vouch for their disks. So an exact clone of a stopped cluster's volumes is such a clone too, if it is written over them on the same devices, without a reboot. [One on other devices](clone-on-the-same-machines-deletes-production-objects.md) is not. To exit when the hypervisor's generation id changes would narrow this.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Exit when the hypervisor's generation id changes. Or put a fresh token in the store before each round of deletions, and stop at a foreign one.

**That would not do in general.** Let the original stay paused while the clone deletes. The clone then has the memory, the disks and the answers from the store that the paused cluster of the first history has when it goes on, and that one must delete within its erasure deadline, unattended.
A token shows only an original that has written one since the copy was made. Any wait for that ends with the deadline, and the original can be paused for longer. To ask for a claim after every pause would make an ordinary fault need an operator.
A generation id lies outside this argument, where a hypervisor changes one. So a token and that id could each narrow the bug, and neither was built. Nobody else has checked this.
