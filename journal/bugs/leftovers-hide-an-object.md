# leftovers-hide-an-object

**Status:** fixed. **Kind:** C.

**Found by:** seed 160006705 at `757a416d`.

**How it showed.** A leader uploaded many small objects that were never recorded, and then every copy of its log was lost. After an override, new records took those offsets in one larger object.
Once the disks had been trimmed, the leader called these offsets missing, and no consumer could pass them. The object was there.

**The cause.** Names sort by their end, and a reader listed one page from its offset. It took for granted that half a page is room enough for the objects that overlap one. Here the leftovers filled the page.
The model has no pages, so it could not show that. With the usual page it takes over 128 leftovers, as after a long time without a controller, or an upload that fails its check again and again.

**The fix.** A listing's job takes the log's history along. Only objects of that history which do not overlap fill its page, and it goes on past all others. A folder without leftovers takes as many requests as before.
A search by time now bisects by those objects only, where it had believed any name. The script is `tiers::an_object_is_found_behind_a_page_of_uploads_that_were_lost`.

| Option | Why not |
|---|---|
| Let a leader have few unrecorded uploads | Those of several leaders add up, and so do failed ones. |
| Cut new objects so that they sort early | One batch may span any number of leftovers. |
| List on whenever an offset seems to be missing | An object that really is missing would cost a listing of the whole folder, every 3 s. |

**What it did not cover** was a log that has forgotten its history: see [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md).
