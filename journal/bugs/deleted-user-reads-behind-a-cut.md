# deleted-user-reads-behind-a-cut

**Status:** open, no time. **Kind:** D.

**What is left:** Brokers that are cut off from the controller go on admitting and serving a deleted user.

**Met:** in one fault.

**Test:** `deleted-user-reads-behind-a-cut`.

**Found by:** an independent check of 0.3.0.

- `deleted-user-reads-behind-a-cut`: A partition's three brokers are cut off from the voters, and a user is deleted. Three minutes later it logs in there. On 0.3.0 it says: "the deleted user logs in (writes: True, reads: True)"

**Cause:** Brokers that are cut off from the controller go on admitting and serving a deleted user, with no end. P86, P87.

**A fix to try:** **The proof rests on P29.** The entry names the fix: a lease on rights. `writes.need.controller` stops no read.

No fix has been tried.
