# recreated-topic

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A partition's three brokers were cut off together, and its topic was deleted and made again. The old leader went on acknowledging writes
under that name, and they vanished without an alarm. A whole in-sync set needs no controller, and the controller gave the name out at once.

A deletion now puts a hold on the name in the metadata (`metadata/src/deleted_names.rs`). It lists each partition's in-sync set, and the
partitions of the groups' topic. Each broker's data thread reports the deletions that it acts on (`replication/src/deleted_topics.rs`), and
the name is free once one member of each set, and each coordinator, has. A creation waits up to 4 s for that in the controller
(`controller/src/names.rs`). It is then refused with LEADER_NOT_AVAILABLE and the brokers' names, which `shoal status` shows too.
TOPIC_ALREADY_EXISTS would be taken for success.

`scripts/namesakes.rs` shows it, and failed without the fix. The seeds have a new fault, which replaces a topic behind a cut or late
metadata, and then asks the old leader and a coordinator for a write, an end, a commit and an offset. Without the fix 3 of 600 seeds failed.
The planted bug is `name-is-not-held-for-replicas`.

**Cost.** A name cannot be used again while all in-sync replicas of one old partition, or of one partition of the groups' topic, are away.
Where all is well, a creation right after a deletion waits for one review and one more commit; a script demands under 300 ms. There is a new
record, a new request, a new message on links, and a new field in the image. Folders of a6a1108 are of format 5, and were refused already.

**Limits.** `unclean.topic.recreation.enable` ends the wait without proof, and raises an alarm. A drain and a replacement [once did too](draining-frees-a-name-that-still-takes-writes.md). Before the name is used
again, the old leader may still acknowledge writes to the deleted topic, which go with it. Until it hears, it may serve old records to a
client that fetches by name.

An independent check created, configured and deleted the same names from nine threads beside groups: 8,946 requests, and no error. It noted
that a consumer which reads old records that way could commit their offset for the new topic, and that only the metadata's size bounds the holds.
