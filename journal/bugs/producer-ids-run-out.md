# producer-ids-run-out

**Status:** partly fixed. **Kind:** C.

**Feature:** security. **Title:** One user's producer ids run out after two billion.

**What is left:** After two billion producer ids for one user, a broker gives that user none until it is restarted. Without logins all clients are one user.

**Met:** under attack.

**Test:** `a_user_never_uses_up_its_own_ids`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause.** A run of a broker had one count of 2³¹ to 2³² ids for everybody. Each transactional id uses about 50. The same check noted that a leader epoch of 2³¹ ends its partition.

**Fix.** Each owner has its own count, since its ids differ from all others' anyway. The test is `no_user_uses_up_the_ids_of_another`. It has not been shown on real processes.

**Why the rest stays.** A count that wrapped would give ids twice, and logs take low ones for those of expired producers. The broker would have to register anew while it runs, which was not built.
