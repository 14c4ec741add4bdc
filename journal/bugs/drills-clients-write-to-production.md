# drills-clients-write-to-production

**Status:** fixed. **Kind:** A.

**Found by:** an independent check on real processes.

For about 3 s after `shoal adopt`, a drill gave its clients production's addresses. They wrote 40 of 60 records there, and their DeleteRecords deleted production's. Release 0.4.0 has this too.

**Cause.** The backup's brokers stayed live in the metadata until they were found silent.

**Fix.** The controller's first decision after an adoption fences every broker. One that was restored then registers, and one that has outlived the voters returns.
Hiding each broker until it registers would have hidden such a survivor for good.

**The tests.** `drills-clients-write-to-production` and `drills-clients-delete-productions-records`. `survivor-serves-after-an-adoption` checks the return.

A copy that starts without a plain adoption cannot know that it is one, and still names the addresses on record until it finds those brokers silent.
