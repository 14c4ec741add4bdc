# concurrent-kafkajs-never-recovers

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Each producer had four or eight sends under way, each with one record for two or three of six partitions. After a link between brokers was cut for 8 s, all four fell from 60 sends a second to one or none, for the minute that was watched.
In three more runs one, two and four of four were stuck after 30 to 50 s, and a clean rolling restart left one of four so. The cluster was Healthy. Failed sends were stored in part, and a few twice.
Sends to one partition or to all six recovered. So did all after the cut on 0.5.0. That breaks P15 and P59.

**The cause.** [An overtaking send](../overtaking-sends.md) is refused in one partition, while its other batches are stored. KafkaJS takes back the sequences of those too. So the next send overtakes there, is stored elsewhere, and so on, each time for 5 s more.

**The fix.** A connection remembers each batch that was stored in a request that will be repeated. Any other request that would take the sequence of one is refused whole, before a leader sees it, for up to 5 s. So a refusal leaves nothing more to be repeated.

**The tests.** The case, and `no_part_of_a_send_is_stored_while_another_that_was_stored_in_part_is_to_come_again`.
