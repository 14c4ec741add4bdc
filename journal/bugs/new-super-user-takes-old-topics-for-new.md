# new-super-user-takes-old-topics-for-new

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A mirror that becomes a super user takes old topics for new ones.

**What is left:** If the mirror's user becomes a super user while the mirror runs, a forced promotion amid the first copy of the topics that it then sees says that all is there. Restart the mirror with that change, or grant by ACLs.

**Met:** in rare faults.

**Test:** `new-super-user-takes-old-topics-for-new`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** The mirror's user may see one of two topics. The source is restarted with that user in `--super-users`, which the guide demands for copying users. The site is lost amid the first copy of the other topic, which is older than every cut.
The forced promotion exits with 0 and says that all is here, with 1,990 of 30,010 records. With a grant by an ACL it refuses. It breaks M6 and Q34, and 0.5.0 has it too.

**The cause.** `Mirror::follow_topics` (`mirror/src/session/youth.rs`) takes equal ACLs for equal rights, and a term's sightings outlast the source's restart. By reading, Kafka's `super.users` and `allow.everyone.if.no.acl.found` do the same.

**A fix to try.** Count the user's effective rights among what must stay the same, such as the authorized operations that Metadata tells, and forget the sightings when a connection to the source is made anew.
