# another-applications-group-stops-cuts

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** No cut comes if the source has a group of KIP-848 on a topic that the mirror may not describe, or one with an empty or very long id. The check named none of them, and the status ended with 0. It broke Q33, N80, N84.

**The cause.** Each cut described every group, and wrote all commits, and either failed as a whole.

**The fix.** A cut reads only commits. Where members matter, a group that is not described counts by its state and its commits. A group whose id is too long is left out, metadata that is too long is dropped from its commit, and the check names both. `mirror status --from` now fails if the time of a running mirror's last cut is 30 s old. At first it said that no cut had come, also without `--from`, which `restless-java-gets-cuts-from-afar` refuted: half a second away, cuts come and take longer than that.

**The tests.** `a_group_that_the_target_would_refuse_is_named_and_holds_up_no_other`, and the cases of this name, `nameless-group-of-kafka-stops-cuts` and `long-named-group-of-kafka-stops-cuts`.

**The cost.** None. Reading the groups takes fewer requests.
