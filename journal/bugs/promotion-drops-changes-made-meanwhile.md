# promotion-drops-changes-made-meanwhile

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** The source confirmed a change a second before a promotion closed it, and the promotion ended with 0. A topic that had been told to keep its records for ever deleted all 100 at the new cluster. Sixty deleted records were served again, and a user whose ACL had been removed still wrote.

**The cause.** A promotion planned at its beginning, and again only after an objection. Its last look compared ends, partitions and commits, but no configs, rights or starts.

**The fix.** The looks before and after the closing plan again, and object while any step is pending. Each also raises the copy's starts to the source's. Objecting to those would let retention hold a large promotion up for ever.
Once the topics are promoted they belong to their users, so nothing more is copied. The command then reads the source once more. It ends with 1 if a config or a right has changed since its last look, and warns of a start that has moved, which retention may have done.

**The tests.** `promotion-keeps-an-old-retention`, `promotion-brings-deleted-records-back` and `promotion-keeps-a-revoked-right`, and one in `crates/mirror/src/catalog.rs`.

**The cost.** Three more reads of the source's configs and rights. A change amid a promotion delays it by 2 s.
