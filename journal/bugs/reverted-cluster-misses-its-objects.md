# reverted-cluster-misses-its-objects

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** Every machine goes back with its memory, and the start passes the forgotten objects before the next upload. They were deleted with no alarm.

**The cause.** Their names fit the log, and only an upload compared contents.

**The fix.** A leader remembers which offsets it has sent. An object of its own epoch, or a later one, that ends anywhere else is [set aside](../objects-set-aside.md) before a sweep deletes it.

A later leader cannot tell such an object from an upload of its predecessor that was never recorded, and the records to compare it with are gone. To set those aside too would raise false alarms after plain failovers, and keep deleted records.

**The tests.** `a_reverted_cluster_sets_its_forgotten_objects_aside_although_it_uploads_nothing`.

## The second fix

[Each upload is announced in the metadata](../announced-uploads.md) before it is put. So every later leader knows at which offsets no object of this past can end, and sets those aside that do.
`the_next_leader_of_a_reverted_cluster_sets_them_aside_too` failed before.
