# new-super-user-takes-old-topics-for-new

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** The mirror's user may see one of two topics. The source is restarted with that user in `--super-users`, which the guide demands for copying users. The site is lost amid the first copy of the other topic, which is older than every cut.
The forced promotion exits with 0 and says that all is here, with 1,990 of 30,010 records. With a grant by an ACL it refuses. It breaks M6 and Q34, and 0.5.0 has it too.

**The cause.** `Mirror::follow_topics` (`mirror/src/session/youth.rs`) takes equal ACLs for equal rights, and a term's sightings outlast the source's restart. By reading, Kafka's `super.users` and `allow.everyone.if.no.acl.found` do the same.

**The fix.** Whatever is no ACL is fixed for the life of a broker's process and of a login. So a topic counts as new only if *one connection* has listed the topics without it, and then with it. The mirror keeps a connection for that, if its source has ACLs.

**What was turned down.** Metadata tells the authorized operations only of topics that it shows. To forget the sightings with each new connection would miss a rolling restart, in which the mirror can turn to a connection that it already has.

**The test.** The case of this name.

**The cost.** One more list of topics in each plan. A topic that is made just as that connection's broker restarts has no proof, so a forced promotion objects to it until its first cut.
