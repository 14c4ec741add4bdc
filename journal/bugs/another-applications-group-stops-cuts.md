# another-applications-group-stops-cuts

**Status:** open, no time. **Kind:** C.

**Feature:** mirroring. **Title:** One odd group stops all cuts.

**What is left:** No cut comes if the source has a group of KIP-848 on a topic that the mirror may not describe, or one with an empty or very long id.

**Met:** in one fault.

**Test:** `another-applications-group-stops-cuts`, `nameless-group-of-kafka-stops-cuts`, `long-named-group-of-kafka-stops-cuts`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The check named none of them, and the status ended with 0. It breaks Q33, N80, N84.

**The cause,** by reading. `describe_groups`, `Cluster::groups` and `commit_under` fail as a whole.

**A fix to try.** Leave an unfit group out, and name it.
