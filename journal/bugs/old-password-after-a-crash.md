# old-password-after-a-crash

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Without a controller, an old password still gets the status.

**What is left:** A broker without a controller gives the status, the events and the coordinators' addresses for the last password that it knows, which may have been replaced since. That takes a user who could describe the cluster, and gets no record and no change.

**Met:** in rare faults.

**Test:** `nor_does_a_deleted_user_log_in_at_a_lone_voter_whose_disk_missed_that`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** A broker took the new password, and all three were killed at once. Started alone, it gave the status for the old one.

**Cause.** That an entry is committed reaches the disk with the next one, or after a while. A restarted voter applied only what it knew to be committed.

**Fix.** Until it has registered, it judges logins by all the entries on its disk.

**Why the rest stays.** A broker that was down or cut off, or whose disk had not taken the entry, cannot know. To refuse every stored password there would leave an operator without `admin` blind when the cluster needs it most.

**Tests.** `revocations::a_voter_that_returns_alone_from_a_crash_knows_of_the_deletion_that_it_had_confirmed`, which has no luck in it. The case could hold with the bug, since it looked for words that the status does not always have,
and a later decision could follow the change. It now looks for the headline, waits until the cluster is quiet, and also demands that the new password works.

**Cost.** None.
