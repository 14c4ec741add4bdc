# stand-in-expires-early

**Status:** fixed. **Kind:** A.

**Found by:** seed 160055053 at `8960b1b6`.

**How it showed.** The object store lost an object of a tiered topic. A deposed leader's upload had the same records, and took its place. `retention.bytes` then deleted them, although the partition had less than its limit.

**The cause.** Each name says how many bytes were uploaded before it, and that tells how many follow. The deposed leader had let some records expire without uploading them, which was never recorded. Its successor did upload them. So the two counted differently.

**The fix.** An object expires by size only if the next one's count allows that too. The script is `tiers::an_object_of_a_deposed_leader_does_not_expire_early_in_the_place_of_a_missing_one`.
We weighed counting the bytes that expire before their upload. A log can only estimate them, and too many would do the same harm with the two leaders' parts swapped.

## Several in a row

That fix left a gap. If the store lost several objects in a row, each stand-in's neighbour had the same wrong count. The script
`tiers_leftovers::objects_of_a_deposed_leader_do_not_expire_early_in_the_place_of_many_missing_ones` lost a record so.

Now nothing is deleted by a name's count, which only says when to look. The leader then adds up the sizes of the later objects that are there, and from that sure number it counts along with each upload and each expiry.
A missing object counts for nothing, so the partition keeps more. This also covers an object that was found again in part, whose bytes the tier counts twice.
It costs each new leader of a partition with `retention.bytes` one listing for every 1,000 objects, and two more requests. While an object is missing, each sweep pays that.

| Option | Why not |
|---|---|
| Carry the count back from the end of the page | The stand-ins may fill the page. The script has 70 for a page of 32. |
| Look for the jump in the counts at the first stand-in | That one expires rightly, and the next leader sees no jump. |
| Record the count at the partition's start | It needs new bytes in the metadata, and DeleteRecords does not know the count. |
