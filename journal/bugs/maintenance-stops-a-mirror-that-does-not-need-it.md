# maintenance-stops-a-mirror-that-does-not-need-it

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** It takes no fault. A topic has five replicas and `min.insync.replicas=3`, and the only broker of one rack is in maintenance. Such a topic can be made, and takes writes without that broker.
But a mirror that is started then ends with "cannot try a topic's configs: … __shoal_mirror_rehearsal-0 would take no writes without it", and copies nothing, although its copy exists already. A restore fails with the same words.
A running mirror that meets a new topic with that config takes no cut for any topic until the maintenance ends. It breaks M1, M7 and N81. 0.5.0 passes both cases.

**The cause.** `objection_to` (`mirror/src/cluster/topics.rs`) tries each set of configs by validating a topic of the default replication factor, and takes any error but INVALID_CONFIG for a failure. Since [leaves to stop stand](topic-replicas-takes-back-a-leave-to-stop.md), `check_leaves_stand` refuses that imaginary topic.

**The fix.** That refusal comes only once the configs have passed, so the trial takes it for no objection. The real topic is judged when it is made.

**The tests.** The cases of `lab/cases/mirror/in_maintenance.py`.

**The cost.** None. No release had this bug.
