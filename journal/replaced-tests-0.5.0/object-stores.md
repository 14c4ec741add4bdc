# Tests that the work on object stores has changed

The reasons are in [timelines](../timelines.md) and [announced-uploads](../announced-uploads.md).

| Test | Change | Why |
|---|---|---|
| `a_clone_deletes_nothing_once_it_has_met_its_original_until_it_is_given_the_store` | Replaced by `after_a_blackout_a_cluster_deletes_only_its_new_objects_until_the_store_is_claimed` | There is no pulse. The new test demands the same with no original to be met. |
| `a_cluster_deletes_at_once_after_a_rolling_restart_and_unasked_after_a_blackout` | Its first half is `a_rolling_reboot_needs_no_claim`, with power cuts for crashes. Its second half is gone. | After a blackout, a deletion now waits for a claim. |
| `a_store_that_is_never_well_for_long_is_taken_after_a_blackout` | It claims, and must also upload before that. | The same. |
| The unit test of the pulse's stillness, and the three planted bugs of the pulse | Deleted | Their code is gone. |
| The scripts of `forgotten_uploads.rs`; the cases that call `unless_kept`; the seeds' check after a disaster | They claim the store before they demand the copies. The scripts demand the alarm before that. | Only the owner sets an object aside. |
| Scripts and disasters that lose a leader's requests to leave uploads unrecorded | They lose its proposals, and not its announcements. | There would be no upload at all. |
| `a_deleted_topic_is_emptied_again_after_a_late_upload`, `an_upload_that_lands_behind_its_deletion_goes_although_the_partition_is_idle`, `folder-is-unmounted-amid-an-upload` | The fault strikes the upload's second job. | The first only looks, so the fault would have missed the put. |
| `upload-lands-behind-its-deletion` | Only puts of records are delayed. | It could take the timeline's put for the upload. |
| The seeds' last act, and the storm's and the audit's operator | They claim when the status asks for it. Below version 12 a seed demands that nothing is deleted, and after a take-over no upload. | The new rule. |
| The seeds' check that no broker loses its store without a copy of the cluster | It is now of the alarm that another cluster has claimed the store. | That has taken the trouble's place. |
| `drill-of-older-backups-passes-for-the-owner`, `drill-before-the-raise-deletes-production-objects`, `recovery-from-before-the-upgrade-is-told-no-deed` | Versions 11 and 12 take the place of 10 and 11. The status must name the raise, and not a deed. The drills raise their own version too. | There are no deeds. |
| `deed-from-before-the-raise-serves-only-the-owner` | Deleted | Nothing can be claimed before the raise. `drill-of-older-backups-passes-for-the-owner` has the rest. |
| `lone-survivor-cannot-use-its-deed`, `drill-takes-the-store-from-a-real-recovery`, `drill-of-backups-without-a-store-passes-for-the-owner`, `recalled-start-deletes-records-of-a-later-history` | A claim, or nothing, takes the deed's place. | The same. |
| The three cases of `delete_in_a_copy` | The copy's status must name the claim once it has deleted a topic. | It no longer says that the store is another's, since it cannot know. |
| `one-broker-keeps-the-old-store`, `stale-copy-of-the-store-is-called-healthy`, `store-is-moved` | They claim the new store. In the first, the claim must fail while a broker has the old one. `one-name-hides-two-mounts` now tests the cards. | The guide has that step. |
| `most-brokers-keep-the-old-store` | The operator obeys the claim. `store-on-record-is-removed-all-the-same` has the old steps, and asserts the loss. | It destroyed the only copy. |
| `deleted-topic-leaves-no-objects` | It claims after its blackout. | The new rule. |
| `older-object-keeps-records-before-its-base` | It begins with 0.3.0, is upgraded with a full stop, and claims. | Only 0.3.0 wrote such objects. |
| `clone-at-the-same-addresses-uploads-at-first` | The clone must also have uploaded. | It would otherwise prove nothing. |
| The model's `a_garbled_object_would_hide_its_replacement`, and the planted bug `earlier-upload-counts` | Replaced by `a_garbled_upload_that_lands_late_would_hide_a_sound_one`, and `corrupt-object-hides-its-twin` | A reader now tries both objects, so their order no longer stops it. The model has lost its exception for this. |
| The seeds' check of a deleted object, amid a move | It looks for the object's stand-in in the store in which it was deleted. | In seed 1769 of f258c2e1 an erasure in the old store was judged by the new one. |
| The planted bug `unsent-objects-are-swept` | Replaced by `unannounced-objects-are-swept` | Its rule has been replaced. |
| `what_the_last_release_stores_and_sends_only_grows_at_its_end` | It excepts the pulse's type. | Nothing reads or writes it. |

## After the independent check on real processes

Nobody else has checked these yet.

- The simulator's `check_owner_of` and `check_deleted_object` now let the cards in `CLUSTER/owner` go from version 12, without a claim: [that is a fix](../bugs/clone-from-before-the-upgrade-deletes-production-objects.md), and cards hold no records. In return a seed fails if the folder is ever left empty.
- `claim-of-a-moved-store-forgets-what-is-to-be-set-aside` first took the claim's success for granted. If the claim names the missing objects, it now copies them, as it is told to. It counts only the records in `set-aside`, where it had counted the whole store.
