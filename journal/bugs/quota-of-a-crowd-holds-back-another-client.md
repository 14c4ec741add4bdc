# quota-of-a-crowd-holds-back-another-client

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0.

**How it showed.** 450 connections shared a quota of 20 MB a second, each with a write of 1 MB under way. A producer without a quota, at the same address, waited 20 s for each write of 50 KB. Release 0.3.0 did not have it.

**The cause.** A write that waited for its quota stayed in memory, and kept its place in the intake. Past 320 MiB its tenant had one place left, and a waiting write took that too.

**The fix.** Before the scheduler gives a place, it asks for the quota's delay by the request's first bytes. The write then stands in its quota's line unread, and keeps that turn once it is whole. A throttled connection gives up its place.
That second rule alone would not do: each freed place would go to the next waiting write, until memory was full for every tenant.

**The tests.** The case of this name, and `writes_that_wait_for_a_quota_leave_places_to_their_tenants_other_clients`. Large fetches and joins of that tenant waited for the same place, and need no fix of their own.
