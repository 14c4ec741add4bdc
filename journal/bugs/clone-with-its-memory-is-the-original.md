# clone-with-its-memory-is-the-original

**Status:** limit. **Kind:** A.

**Feature:** tiering.

**What is left:** A clone of a majority of the voters' running machines, with their memory, deletes its original's objects. Give such a clone a copy of the object store.

**Met:** in rare faults.

**Two histories:** In one, the voters are paused and go on. In the other they are paused, copied with their memory, and both copies go on. Each copy has the same bytes in its memory and on its disks as the cluster of the first history, which must go on deleting. The original calls the objects missing once it comes to them.

**Test:** `a_clone_with_the_memory_of_its_voters_has_its_originals_timeline_and_deletes_its_objects`.

**Found by:** an independent check of 0.4.0, as the rest of [drill-deletes-production-objects](drill-deletes-production-objects.md).

A [timeline](../timelines.md) begins when the voters' machines no longer vouch for their disks. So an exact clone of a stopped cluster's volumes is such a clone too, if it is written over them on the same devices, without a reboot. [One on other devices](clone-on-the-same-machines-deletes-production-objects.md) is not. To exit when the hypervisor's generation id changes would narrow this.
