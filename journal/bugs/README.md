# The bugs

Each has a file that tells how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A bug's kind is (A) lost data, (B) a wrong answer,
(C) a crash or hang, (D) a security hole, or (E) another broken promise. What is left of each is under [Known issues](../../docs/known-issues.md).

## Fixed (961)

- **Lost data:** [a-seed-outvotes-a-survivor](a-seed-outvotes-a-survivor.md), [abandoned-request](abandoned-request.md),
  [another-kafka-brokers-retention-empties-the-copy](another-kafka-brokers-retention-empties-the-copy.md),
  [apply-deletes-records-that-the-file-keeps](apply-deletes-records-that-the-file-keeps.md),
  [backup-amid-a-drill-passes-for-whole](backup-amid-a-drill-passes-for-whole.md),
  [backup-amid-a-restore-takes-the-place-of-the-whole-topic](backup-amid-a-restore-takes-the-place-of-the-whole-topic.md),
  [backup-deletes-input-whose-output-it-lacks](backup-deletes-input-whose-output-it-lacks.md), [backup-from-when-alone](backup-from-when-alone.md),
  [backup-inherits-a-damaged-object](backup-inherits-a-damaged-object.md), [backup-leaves-out-a-topic-in-silence](backup-leaves-out-a-topic-in-silence.md),
  [backup-of-a-standby-keeps-a-moved-groups-place](backup-of-a-standby-keeps-a-moved-groups-place.md),
  [backup-of-a-standby-takes-the-unsafe-commit](backup-of-a-standby-takes-the-unsafe-commit.md),
  [backup-overlooks-a-compacted-topics-loss](backup-overlooks-a-compacted-topics-loss.md),
  [backup-overlooks-a-lost-partition](backup-overlooks-a-lost-partition.md), [backup-overlooks-a-lost-topic](backup-overlooks-a-lost-topic.md),
  [backup-prunes-the-commits-that-its-cluster-has-lost](backup-prunes-the-commits-that-its-cluster-has-lost.md),
  [backup-prunes-the-last-copy-of-given-up-records](backup-prunes-the-last-copy-of-given-up-records.md),
  [bad-job-takes-its-neighbours-along](bad-job-takes-its-neighbours-along.md),
  [bad-job-takes-other-leaders-jobs-along](bad-job-takes-other-leaders-jobs-along.md),
  [bare-retention-deletes-without-a-question](bare-retention-deletes-without-a-question.md),
  [batch-behind-a-reused-sequence-confirms-it](batch-behind-a-reused-sequence-confirms-it.md), [claim-accepts-a-garbled-copy](claim-accepts-a-garbled-copy.md),
  [claim-of-a-moved-store-forgets-what-is-to-be-set-aside](claim-of-a-moved-store-forgets-what-is-to-be-set-aside.md),
  [clean-restarts-give-up-jobs-of-several-leaders](clean-restarts-give-up-jobs-of-several-leaders.md), [clock-set-back-and-forth](clock-set-back-and-forth.md),
  [clocks-reset-apart](clocks-reset-apart.md), [clocks-wrong-together](clocks-wrong-together.md),
  [clone-from-before-the-upgrade-deletes-production-objects](clone-from-before-the-upgrade-deletes-production-objects.md),
  [clone-of-the-last-release-deletes-production-objects](clone-of-the-last-release-deletes-production-objects.md),
  [clone-on-the-same-machines-deletes-production-objects](clone-on-the-same-machines-deletes-production-objects.md),
  [clone-with-one-rebooted-voter-deletes-production-objects](clone-with-one-rebooted-voter-deletes-production-objects.md),
  [closed-file-hides-a-failed-write](closed-file-hides-a-failed-write.md),
  [closed-socket-repeats-its-acknowledgement](closed-socket-repeats-its-acknowledgement.md),
  [closed-source-confirms-a-write-under-way](closed-source-confirms-a-write-under-way.md), [comma-shortens-retention](comma-shortens-retention.md),
  [commit-after-a-transaction-is-confirmed-and-dropped](commit-after-a-transaction-is-confirmed-and-dropped.md),
  [commit-beside-pending-offsets-is-confirmed-and-dropped](commit-beside-pending-offsets-is-confirmed-and-dropped.md),
  [commit-of-a-running-group-expires-at-the-standby](commit-of-a-running-group-expires-at-the-standby.md), [commit-to-old-topic](commit-to-old-topic.md),
  [copied-logs-pass-for-moved](copied-logs-pass-for-moved.md),
  [copy-from-before-a-clean-stop-passes-for-a-move](copy-from-before-a-clean-stop-passes-for-a-move.md),
  [copy-of-a-tiered-topic-loses-its-retention](copy-of-a-tiered-topic-loses-its-retention.md), [crossed-list-changes](crossed-list-changes.md),
  [crowd-is-dropped-not-held-back](crowd-is-dropped-not-held-back.md), [crowd-of-huge-writes-is-dropped](crowd-of-huge-writes-is-dropped.md),
  [cut-copy-keeps-its-holes](cut-copy-keeps-its-holes.md), [cut-off-retention](cut-off-retention.md), [damage-destroys-the-rest](damage-destroys-the-rest.md),
  [damage-outlives-its-record](damage-outlives-its-record.md), [damaged-single-copy](damaged-single-copy.md),
  [deletion-of-two-topics-takes-a-third](deletion-of-two-topics-takes-a-third.md), [deposed-controller-says-yes](deposed-controller-says-yes.md),
  [dispute-and-restart-end-doubt-of-leap](dispute-and-restart-end-doubt-of-leap.md),
  [draining-frees-a-name-that-still-takes-writes](draining-frees-a-name-that-still-takes-writes.md),
  [drill-deletes-production-objects](drill-deletes-production-objects.md),
  [drill-in-containers-deletes-production-objects](drill-in-containers-deletes-production-objects.md), [drill-joins-production](drill-joins-production.md),
  [drill-of-backups-without-a-store-passes-for-the-owner](drill-of-backups-without-a-store-passes-for-the-owner.md),
  [drill-of-older-backups-passes-for-the-owner](drill-of-older-backups-passes-for-the-owner.md),
  [drill-takes-the-store-from-a-real-recovery](drill-takes-the-store-from-a-real-recovery.md),
  [drill-that-starts-before-the-first-upload-deletes-production-objects](drill-that-starts-before-the-first-upload-deletes-production-objects.md),
  [drills-clients-write-to-production](drills-clients-write-to-production.md),
  [early-consumer-skips-work-at-a-forced-promotion](early-consumer-skips-work-at-a-forced-promotion.md),
  [early-topic-keeps-one-copy](early-topic-keeps-one-copy.md), [election-while-widening](election-while-widening.md),
  [failed-restore-spoils-a-standby](failed-restore-spoils-a-standby.md), [file-system-reports-corruption](file-system-reports-corruption.md),
  [first-writes-trim-held-input](first-writes-trim-held-input.md), [folder-is-unmounted-amid-an-upload](folder-is-unmounted-amid-an-upload.md),
  [force-takes-the-shorter](force-takes-the-shorter.md),
  [forced-promotion-leaves-a-moved-group-past-the-end](forced-promotion-leaves-a-moved-group-past-the-end.md),
  [forgotten-fence-lets-a-request-through](forgotten-fence-lets-a-request-through.md),
  [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md), [forgotten-retention-destroys-records](forgotten-retention-destroys-records.md),
  [franz-go-deletes-two-topics](franz-go-deletes-two-topics.md), [full-disks-tear-a-confirmed-commit](full-disks-tear-a-confirmed-commit.md),
  [full-follower-lets-retention-tear-a-transaction](full-follower-lets-retention-tear-a-transaction.md),
  [gateway-drops-a-burst-without-acks](gateway-drops-a-burst-without-acks.md), [given-up-change-behind-a-backlog](given-up-change-behind-a-backlog.md),
  [given-up-deletion-beside-a-held-creation](given-up-deletion-beside-a-held-creation.md), [given-up-group-deletion](given-up-group-deletion.md),
  [given-up-reset-of-a-share-group-undoes-a-later-one](given-up-reset-of-a-share-group-undoes-a-later-one.md),
  [group-that-moves-without-a-mirror-loses-its-place](group-that-moves-without-a-mirror-loses-its-place.md), [healthy-from-the-past](healthy-from-the-past.md),
  [join-through-a-balancer-forks-the-cluster](join-through-a-balancer-forks-the-cluster.md),
  [kafka-without-topic-ids-is-promoted-empty](kafka-without-topic-ids-is-promoted-empty.md),
  [kafkajs-loses-records-in-a-rolling-restart](kafkajs-loses-records-in-a-rolling-restart.md), [kafkajs-skips-records](kafkajs-skips-records.md),
  [kafkajs-with-new-connections-loses-records](kafkajs-with-new-connections-loses-records.md),
  [kafkajs-with-saramas-time-out-commits-a-part](kafkajs-with-saramas-time-out-commits-a-part.md),
  [keep-deletes-the-newer-of-two-backups](keep-deletes-the-newer-of-two-backups.md), [keyless-kafkajs-loses-records](keyless-kafkajs-loses-records.md),
  [killed-in-recovery](killed-in-recovery.md), [lagging-follower-of-kafka-hides-confirmed-output](lagging-follower-of-kafka-hides-confirmed-output.md),
  [last-count-of-frames-is-lost](last-count-of-frames-is-lost.md), [last-decision-goes-unseen](last-decision-goes-unseen.md),
  [last-delivery-follows-another-bad-job](last-delivery-follows-another-bad-job.md),
  [last-releases-tool-promotes-past-the-safe-commit](last-releases-tool-promotes-past-the-safe-commit.md),
  [last-second-cut-without-alarm](last-second-cut-without-alarm.md), [last-write-damaged](last-write-damaged.md),
  [late-abort-through-haproxy-tears-a-confirmed-commit](late-abort-through-haproxy-tears-a-confirmed-commit.md), [late-mount](late-mount.md),
  [late-mount-hides-records](late-mount-hides-records.md), [late-request-compacts-a-promoted-copy](late-request-compacts-a-promoted-copy.md),
  [later-promotion-undoes-a-forced-ones-take-back](later-promotion-undoes-a-forced-ones-take-back.md),
  [librdkafkas-broker-list-leads-to-another-cluster](librdkafkas-broker-list-leads-to-another-cluster.md),
  [librdkafkas-redone-transaction-is-lost](librdkafkas-redone-transaction-is-lost.md), [lingering-candidate](lingering-candidate.md),
  [listed-commits-skip-work-before-a-forced-promotion](listed-commits-skip-work-before-a-forced-promotion.md),
  [live-copy-is-not-asked](live-copy-is-not-asked.md), [lone-take-over](lone-take-over.md), [lone-voter-forks](lone-voter-forks.md),
  [lone-voter-passes-damage](lone-voter-passes-damage.md), [lost-commit-leaves-no-marker](lost-commit-leaves-no-marker.md),
  [lost-object-is-called-healthy](lost-object-is-called-healthy.md), [lost-segments-unreadable](lost-segments-unreadable.md),
  [lost-topic-passes-for-a-deleted-one](lost-topic-passes-for-a-deleted-one.md), [mending-destroys-the-good-copy](mending-destroys-the-good-copy.md),
  [metadata-goes-back](metadata-goes-back.md), [mirror-copies-another-clusters-commits](mirror-copies-another-clusters-commits.md),
  [mirror-copies-commits-of-a-partition-that-has-parted](mirror-copies-commits-of-a-partition-that-has-parted.md),
  [mirror-drains-its-stage-over-a-hole](mirror-drains-its-stage-over-a-hole.md),
  [mirror-overwrites-a-commit-of-a-group-that-has-moved](mirror-overwrites-a-commit-of-a-group-that-has-moved.md), [missing-journal](missing-journal.md),
  [misspelt-bootstrap-leads-to-another-cluster](misspelt-bootstrap-leads-to-another-cluster.md),
  [monitor-hides-a-moved-transactional-group](monitor-hides-a-moved-transactional-group.md),
  [monitor-makes-a-moved-group-skip-work](monitor-makes-a-moved-group-skip-work.md), [most-brokers-keep-the-old-store](most-brokers-keep-the-old-store.md),
  [moved-group-is-forgotten-in-a-failover](moved-group-is-forgotten-in-a-failover.md), [moved-group-outruns-its-output](moved-group-outruns-its-output.md),
  [moved-groups-later-output-is-lost](moved-groups-later-output-is-lost.md),
  [needless-refusal-tears-a-transaction-of-kafkajs](needless-refusal-tears-a-transaction-of-kafkajs.md),
  [new-super-user-takes-old-topics-for-new](new-super-user-takes-old-topics-for-new.md),
  [old-broker-expires-while-the-alarm-says-that-nothing-does](old-broker-expires-while-the-alarm-says-that-nothing-does.md),
  [old-mirror-deletes-the-promoted-standbys-records](old-mirror-deletes-the-promoted-standbys-records.md),
  [old-mirror-strips-the-promoted-standby](old-mirror-strips-the-promoted-standby.md),
  [old-place-passes-in-a-transaction](old-place-passes-in-a-transaction.md),
  [old-place-passes-once-the-log-has-regrown](old-place-passes-once-the-log-has-regrown.md), [old-replica-after-take-over](old-replica-after-take-over.md),
  [old-standby-keeps-an-outdated-commit](old-standby-keeps-an-outdated-commit.md), [old-start-after-force](old-start-after-force.md),
  [old-voters-come-back](old-voters-come-back.md), [old-voters-go-on-without-a-later-one](old-voters-go-on-without-a-later-one.md),
  [older-cut-vouches-for-a-copy-that-is-made-again](older-cut-vouches-for-a-copy-that-is-made-again.md),
  [one-broker-keeps-the-old-store](one-broker-keeps-the-old-store.md), [one-delete-takes-two-topics](one-delete-takes-two-topics.md),
  [one-logs-folder-for-two](one-logs-folder-for-two.md), [one-machines-clock](one-machines-clock.md),
  [other-contents-pass-for-a-retry](other-contents-pass-for-a-retry.md),
  [output-after-a-transactions-offsets-is-lost](output-after-a-transactions-offsets-is-lost.md),
  [output-to-a-topic-made-anew-passes-for-copied](output-to-a-topic-made-anew-passes-for-copied.md),
  [overlapping-backups-leave-none](overlapping-backups-leave-none.md),
  [override-prefers-a-tail-that-nobody-acknowledged](override-prefers-a-tail-that-nobody-acknowledged.md),
  [override-trusts-another-history](override-trusts-another-history.md),
  [planned-promotion-expires-what-a-group-has-yet-to-read](planned-promotion-expires-what-a-group-has-yet-to-read.md),
  [planned-promotion-trims-held-input](planned-promotion-trims-held-input.md), [producer-clock-deletes-early](producer-clock-deletes-early.md),
  [producer-id-after-take-over](producer-id-after-take-over.md),
  [promote-leaves-out-a-partition-that-is-added-meanwhile](promote-leaves-out-a-partition-that-is-added-meanwhile.md),
  [promote-misses-a-slow-writer](promote-misses-a-slow-writer.md), [promotion-drops-changes-made-meanwhile](promotion-drops-changes-made-meanwhile.md),
  [promotion-expires-the-input-that-was-held](promotion-expires-the-input-that-was-held.md),
  [promotion-trims-a-held-tiered-input](promotion-trims-a-held-tiered-input.md),
  [quiet-kafkajs-loses-confirmed-records](quiet-kafkajs-loses-confirmed-records.md),
  [quiet-kafkajs-loses-records-before-the-raise](quiet-kafkajs-loses-records-before-the-raise.md),
  [quiet-producer-loses-confirmed-records](quiet-producer-loses-confirmed-records.md),
  [raise-leaves-compaction-unlimited](raise-leaves-compaction-unlimited.md), [read-error-while-setting-aside](read-error-while-setting-aside.md),
  [read-errors-for-a-moment](read-errors-for-a-moment.md), [read-seek-is-lost-in-a-promotion](read-seek-is-lost-in-a-promotion.md),
  [rebuilt-copy-compacts-a-committed-record-away](rebuilt-copy-compacts-a-committed-record-away.md),
  [recent-rollback-is-unseen-beside-whole-metadata](recent-rollback-is-unseen-beside-whole-metadata.md),
  [recovered-sources-old-retention-empties-the-standby](recovered-sources-old-retention-empties-the-standby.md), [recreated-topic](recreated-topic.md),
  [refused-bytes-expire-records](refused-bytes-expire-records.md), [refused-restore-deletes-live-records](refused-restore-deletes-live-records.md),
  [rehearsed-topic-passes-for-whole](rehearsed-topic-passes-for-whole.md), [remade-output-makes-a-commit-safe](remade-output-makes-a-commit-safe.md),
  [reminder-makes-kafkajs-lose-records](reminder-makes-kafkajs-lose-records.md),
  [repeated-command-shortens-a-later-retention](repeated-command-shortens-a-later-retention.md),
  [replaced-copy-serves-an-aborted-record](replaced-copy-serves-an-aborted-record.md),
  [restart-ages-records-after-an-unsteady-clock](restart-ages-records-after-an-unsteady-clock.md),
  [restart-ends-doubt-of-leap-forward](restart-ends-doubt-of-leap-forward.md),
  [restore-drops-a-released-groups-commit](restore-drops-a-released-groups-commit.md), [restore-drops-held-input](restore-drops-held-input.md),
  [restore-in-place-keeps-a-commit-past-the-end](restore-in-place-keeps-a-commit-past-the-end.md),
  [restore-in-place-makes-a-running-group-miss-records](restore-in-place-makes-a-running-group-miss-records.md),
  [reverted-cluster-misses-its-objects](reverted-cluster-misses-its-objects.md),
  [reverted-leader-cuts-the-last-writes](reverted-leader-cuts-the-last-writes.md), [revived-record-tears-a-transaction](revived-record-tears-a-transaction.md),
  [safe-commit-falls-behind-the-start](safe-commit-falls-behind-the-start.md),
  [safe-commit-outlives-its-outputs-copy](safe-commit-outlives-its-outputs-copy.md),
  [scrub-and-move-read-only-the-cache](scrub-and-move-read-only-the-cache.md), [seal-can-be-forged](seal-can-be-forged.md),
  [seal-of-a-known-file-can-be-forged](seal-of-a-known-file-can-be-forged.md), [second-mirror-compacts-a-copy](second-mirror-compacts-a-copy.md),
  [send-after-a-refusal-commits-half-a-transaction](send-after-a-refusal-commits-half-a-transaction.md),
  [send-to-two-topics-straddles-two-gateways](send-to-two-topics-straddles-two-gateways.md), [set-aside-stops-at-damage](set-aside-stops-at-damage.md),
  [share-group-skips-new-records-of-a-tiered-topic](share-group-skips-new-records-of-a-tiered-topic.md), [short-disk-forgets-it](short-disk-forgets-it.md),
  [short-retention-is-held-behind-a-read](short-retention-is-held-behind-a-read.md),
  [single-copy-deletes-input-whose-output-it-lacks](single-copy-deletes-input-whose-output-it-lacks.md), [single-copy-unmounted](single-copy-unmounted.md),
  [small-hole-deletes-input-early](small-hole-deletes-input-early.md),
  [source-that-cannot-be-closed-keeps-late-writes](source-that-cannot-be-closed-keeps-late-writes.md),
  [stale-broker-of-kafka-misleads-a-mirror](stale-broker-of-kafka-misleads-a-mirror.md), [stale-compaction](stale-compaction.md),
  [stale-compaction-lag](stale-compaction-lag.md), [stale-majority-on-zookeeper-misleads-a-mirror](stale-majority-on-zookeeper-misleads-a-mirror.md),
  [stale-plan-compacts-a-copy](stale-plan-compacts-a-copy.md), [stale-proof-after-a-freeze](stale-proof-after-a-freeze.md),
  [stale-retention](stale-retention.md), [stale-safe-commit](stale-safe-commit.md), [stalled-leader-drops-a-dead-letter](stalled-leader-drops-a-dead-letter.md),
  [stand-in-expires-early](stand-in-expires-early.md), [standby-compacts-input-whose-output-it-lacks](standby-compacts-input-whose-output-it-lacks.md),
  [standby-compacts-what-the-source-keeps](standby-compacts-what-the-source-keeps.md),
  [standby-deletes-input-after-an-hour](standby-deletes-input-after-an-hour.md),
  [standby-deletes-input-whose-output-it-lacks](standby-deletes-input-whose-output-it-lacks.md),
  [standby-gets-a-commit-before-its-output](standby-gets-a-commit-before-its-output.md), [standby-of-a-standby-skips-work](standby-of-a-standby-skips-work.md),
  [standby-still-deletes-input-whose-output-it-lacks](standby-still-deletes-input-whose-output-it-lacks.md),
  [standbys-backup-vouches-for-a-reopened-topic](standbys-backup-vouches-for-a-reopened-topic.md),
  [start-deletes-an-operators-file](start-deletes-an-operators-file.md), [start-drops-what-it-should-keep](start-drops-what-it-should-keep.md),
  [static-member-that-moves-during-the-first-copy-misses-records](static-member-that-moves-during-the-first-copy-misses-records.md),
  [successor-forgets-the-blackout](successor-forgets-the-blackout.md), [survivor-is-not-asked](survivor-is-not-asked.md),
  [thinned-batch-passes-for-a-retry](thinned-batch-passes-for-a-retry.md), [three-seeds-lose-records](three-seeds-lose-records.md),
  [tiers-after-disasters](tiers-after-disasters.md),
  [timed-out-retention-of-librdkafka-undoes-a-later-one](timed-out-retention-of-librdkafka-undoes-a-later-one.md),
  [timestamps-stand-still](timestamps-stand-still.md), [tombstone-goes-within-the-lag](tombstone-goes-within-the-lag.md),
  [torn-backup-takes-the-place-of-the-whole-one](torn-backup-takes-the-place-of-the-whole-one.md), [trimmed-log-is-not-heard](trimmed-log-is-not-heard.md),
  [twin-unseats-live-broker](twin-unseats-live-broker.md), [twins-of-every-replica-free-a-name](twins-of-every-replica-free-a-name.md),
  [two-flipped-bits](two-flipped-bits.md), [two-histories-one-epoch](two-histories-one-epoch.md), [two-old-disks-outvote](two-old-disks-outvote.md),
  [two-stale-brokers-of-kafka-mislead-a-mirror](two-stale-brokers-of-kafka-mislead-a-mirror.md), [undated-beside-old](undated-beside-old.md),
  [unlisted-topic-passes-for-deleted](unlisted-topic-passes-for-deleted.md), [uploaded-records-are-given-up](uploaded-records-are-given-up.md),
  [user-who-may-not-read-a-queue-has-its-records-given-up](user-who-may-not-read-a-queue-has-its-records-given-up.md),
  [waiting-dead-letters-are-dropped](waiting-dead-letters-are-dropped.md), [waiting-librdkafka-forgets-its-commit](waiting-librdkafka-forgets-its-commit.md),
  [wide-split-sends-still-lose-records](wide-split-sends-still-lose-records.md), [yield-to-a-blank-copy](yield-to-a-blank-copy.md),
  [zero-hours-empty-topics-amid-an-upgrade](zero-hours-empty-topics-amid-an-upgrade.md),
  [zero-hours-of-retention-are-set-without-a-question](zero-hours-of-retention-are-set-without-a-question.md), [zeroed-journal](zeroed-journal.md).
- **Wrong answers:** [abort-of-a-committed-transaction-succeeds](abort-of-a-committed-transaction-succeeds.md),
  [aborted-offsets-count-over-an-open-socket](aborted-offsets-count-over-an-open-socket.md),
  [adoption-after-a-purge-revives-aborted-records](adoption-after-a-purge-revives-aborted-records.md),
  [alarm-before-the-next-read](alarm-before-the-next-read.md),
  [another-brokers-fast-clock-refuses-certificates](another-brokers-fast-clock-refuses-certificates.md),
  [apply-leaves-a-quota-of-a-literal-star](apply-leaves-a-quota-of-a-literal-star.md),
  [backdated-records-are-stored-twice](backdated-records-are-stored-twice.md),
  [backup-amid-a-move-raises-the-replication-factor](backup-amid-a-move-raises-the-replication-factor.md),
  [backup-of-a-standby-hides-its-flaw](backup-of-a-standby-hides-its-flaw.md),
  [backup-of-a-standby-may-tear-a-transaction](backup-of-a-standby-may-tear-a-transaction.md),
  [backup-of-an-unsure-standby-only-warns](backup-of-an-unsure-standby-only-warns.md), [bad-certificate-yet-healthy](bad-certificate-yet-healthy.md),
  [can-stop-page-says-yes-after-another-broker-has-stopped](can-stop-page-says-yes-after-another-broker-has-stopped.md),
  [cancel-keeps-a-copy](cancel-keeps-a-copy.md), [clone-at-the-same-addresses-uploads-at-first](clone-at-the-same-addresses-uploads-at-first.md),
  [clone-uploads-into-productions-store](clone-uploads-into-productions-store.md), [closed-pipe-hides-a-failing-status](closed-pipe-hides-a-failing-status.md),
  [closed-source-commits-a-transactions-offsets](closed-source-commits-a-transactions-offsets.md),
  [committed-transaction-is-called-fenced-after-a-failover](committed-transaction-is-called-fenced-after-a-failover.md),
  [compact-and-delete](compact-and-delete.md), [compacted-value-returns](compacted-value-returns.md),
  [compressible-backfill-refused](compressible-backfill-refused.md),
  [consume-passes-a-deleted-offset-in-silence](consume-passes-a-deleted-offset-in-silence.md), [consume-skips-partitions](consume-skips-partitions.md),
  [consume-stale-end](consume-stale-end.md), [consumer-at-the-end-is-called-stuck](consumer-at-the-end-is-called-stuck.md),
  [controller-that-commits-nothing-is-healthy](controller-that-commits-nothing-is-healthy.md),
  [coordinator-has-not-heard-of-a-closing](coordinator-has-not-heard-of-a-closing.md),
  [copy-lacks-a-marker-that-was-given-up](copy-lacks-a-marker-that-was-given-up.md),
  [copy-of-a-forced-tier-guesses-outcomes](copy-of-a-forced-tier-guesses-outcomes.md),
  [copy-of-kafka-3-0-joins-two-topics](copy-of-kafka-3-0-joins-two-topics.md), [dead-letter-copies-a-deleted-record](dead-letter-copies-a-deleted-record.md),
  [dead-letter-is-dated-by-one-clock](dead-letter-is-dated-by-one-clock.md), [delete-all-at-old-leader](delete-all-at-old-leader.md),
  [deleted-acls-misreported](deleted-acls-misreported.md), [deleted-commits-stay-in-the-copy](deleted-commits-stay-in-the-copy.md),
  [deleted-promoted-topic-comes-back](deleted-promoted-topic-comes-back.md),
  [deleted-records-return-after-two-overrides](deleted-records-return-after-two-overrides.md),
  [deleted-topic-comes-back-after-a-takeover](deleted-topic-comes-back-after-a-takeover.md),
  [deleted-topic-rewinds-groups-of-later-topics](deleted-topic-rewinds-groups-of-later-topics.md), [deleted-yet-confirmed](deleted-yet-confirmed.md),
  [deletion-that-no-replica-reports-is-forgotten](deletion-that-no-replica-reports-is-forgotten.md),
  [deposed-leader-answers-a-session-with-no-news](deposed-leader-answers-a-session-with-no-news.md),
  [deposed-leader-describes-no-transaction](deposed-leader-describes-no-transaction.md), [deposed-leader-knows-no-epoch](deposed-leader-knows-no-epoch.md),
  [deposed-leader-takes-a-commit-back](deposed-leader-takes-a-commit-back.md), [deposed-leader-tells-an-old-end](deposed-leader-tells-an-old-end.md),
  [deposed-leader-tells-too-small-a-share-lag](deposed-leader-tells-too-small-a-share-lag.md),
  [drain-overlooks-set-aside-records](drain-overlooks-set-aside-records.md), [drained-too-soon](drained-too-soon.md),
  [drill-silences-the-alert-of-a-dead-mirror](drill-silences-the-alert-of-a-dead-mirror.md),
  [drills-abort-hides-productions-commit](drills-abort-hides-productions-commit.md),
  [drills-objects-bring-deleted-records-back](drills-objects-bring-deleted-records-back.md),
  [early-promotion-has-no-noted-end](early-promotion-has-no-noted-end.md), [eleventh-epoch-stores-twice](eleventh-epoch-stores-twice.md),
  [empty-answer-before-the-end](empty-answer-before-the-end.md), [empty-disk-is-listed-in-sync](empty-disk-is-listed-in-sync.md),
  [empty-last-batch](empty-last-batch.md), [epoch-ends-too-early](epoch-ends-too-early.md), [evicted-retry-stored-twice](evicted-retry-stored-twice.md),
  [eviction-without-evicting](eviction-without-evicting.md), [expired-records-return](expired-records-return.md),
  [export-during-a-drain-raises-replication-factors](export-during-a-drain-raises-replication-factors.md), [false-loss-alarms](false-loss-alarms.md),
  [false-truncation](false-truncation.md), [first-backup-after-a-drill-passes-for-whole](first-backup-after-a-drill-passes-for-whole.md),
  [first-copy-of-a-compacted-topic-tears-a-transaction](first-copy-of-a-compacted-topic-tears-a-transaction.md),
  [first-cut-comes-before-an-old-copy-is-compared](first-cut-comes-before-an-old-copy-is-compared.md),
  [first-transaction-stops-a-far-standby](first-transaction-stops-a-far-standby.md),
  [first-write-is-judged-by-an-unchecked-clock](first-write-is-judged-by-an-unchecked-clock.md), [floor-in-a-gap](floor-in-a-gap.md),
  [follow-from-too-early](follow-from-too-early.md), [follow-new-partition](follow-new-partition.md),
  [follower-keeps-a-commit-that-it-has-cut-off](follower-keeps-a-commit-that-it-has-cut-off.md),
  [follower-that-leads-strands-consumers](follower-that-leads-strands-consumers.md), [force-acts-on-old-risk](force-acts-on-old-risk.md),
  [force-understates-loss](force-understates-loss.md), [forced-leader-commits-an-aborted-record](forced-leader-commits-an-aborted-record.md),
  [forced-promotion-serves-half-a-transaction](forced-promotion-serves-half-a-transaction.md),
  [forced-tier-tells-a-wrong-end-of-the-sources-epoch](forced-tier-tells-a-wrong-end-of-the-sources-epoch.md),
  [gateway-follows-the-clients-address](gateway-follows-the-clients-address.md),
  [gateway-page-passes-for-an-empty-store](gateway-page-passes-for-an-empty-store.md), [given-up-record-returns](given-up-record-returns.md),
  [given-up-transaction-state](given-up-transaction-state.md), [given-up-twin-is-served-for-a-lost-object](given-up-twin-is-served-for-a-lost-object.md),
  [greatest-time-gone](greatest-time-gone.md), [greatest-time-names-a-record-with-another-time](greatest-time-names-a-record-with-another-time.md),
  [group-hides-refusal](group-hides-refusal.md), [group-stuck-before-its-first-commit](group-stuck-before-its-first-commit.md),
  [groups-vanish-while-moving](groups-vanish-while-moving.md), [growth-of-two-topics-is-called-invalid](growth-of-two-topics-is-called-invalid.md),
  [half-keyed-kafkajs-stores-twice](half-keyed-kafkajs-stores-twice.md), [healthy-while-no-write-is-taken](healthy-while-no-write-is-taken.md),
  [healthy-while-nothing-commits](healthy-while-nothing-commits.md),
  [held-commit-drops-a-later-transactions-offsets](held-commit-drops-a-later-transactions-offsets.md), [hidden-topic-expels](hidden-topic-expels.md),
  [idle-librdkafka-undoes-a-later-commit](idle-librdkafka-undoes-a-later-commit.md),
  [idle-share-group-skips-new-records](idle-share-group-skips-new-records.md),
  [init-beside-an-old-seed-ends-with-zero](init-beside-an-old-seed-ends-with-zero.md), [inquest-decides-on-a-guess](inquest-decides-on-a-guess.md),
  [joins-another-cluster](joins-another-cluster.md), [json-mangles-bytes](json-mangles-bytes.md),
  [kafka-go-lists-some-groups-without-an-error](kafka-go-lists-some-groups-without-an-error.md),
  [kafka-python-describes-a-topic-without-its-configs](kafka-python-describes-a-topic-without-its-configs.md),
  [kafka-python-lists-no-groups-of-a-broker-that-is-back](kafka-python-lists-no-groups-of-a-broker-that-is-back.md),
  [kafkas-older-markers-are-tied-by-clocks](kafkas-older-markers-are-tied-by-clocks.md),
  [lag-leaves-out-an-added-partition](lag-leaves-out-an-added-partition.md),
  [lagging-follower-of-kafka-loses-a-confirmed-offset](lagging-follower-of-kafka-loses-a-confirmed-offset.md),
  [lagging-follower-of-kafka-tears-a-transaction](lagging-follower-of-kafka-tears-a-transaction.md), [large-apply-fences-itself](large-apply-fences-itself.md),
  [last-records-are-counted-as-offsets](last-records-are-counted-as-offsets.md),
  [last-records-are-counted-from-an-open-transaction](last-records-are-counted-from-an-open-transaction.md),
  [late-garbled-upload-hides-its-sound-twin](late-garbled-upload-hides-its-sound-twin.md),
  [late-offsets-join-the-next-transaction](late-offsets-join-the-next-transaction.md),
  [late-offsets-undo-later-ones-of-their-transaction](late-offsets-undo-later-ones-of-their-transaction.md),
  [late-writes-outlast-their-leader](late-writes-outlast-their-leader.md),
  [leader-without-the-listener-is-described](leader-without-the-listener-is-described.md), [lease-outlasts-a-suspension](lease-outlasts-a-suspension.md),
  [librdkafka-lists-some-groups-without-an-error](librdkafka-lists-some-groups-without-an-error.md),
  [librdkafkas-aborted-write-joins-the-next-transaction](librdkafkas-aborted-write-joins-the-next-transaction.md), [long-key-refused](long-key-refused.md),
  [loss-alarm-comes-after-the-disk-is-well](loss-alarm-comes-after-the-disk-is-well.md),
  [losses-read-calls-sound-records-damaged](losses-read-calls-sound-records-damaged.md), [lost-assignment](lost-assignment.md),
  [lost-file-shows-a-hidden-batch](lost-file-shows-a-hidden-batch.md), [lost-refusal-lets-kafkajs-store-twice](lost-refusal-lets-kafkajs-store-twice.md),
  [made-up-tombstone-tears-a-transaction](made-up-tombstone-tears-a-transaction.md),
  [maintenance-gives-leave-that-it-should-refuse](maintenance-gives-leave-that-it-should-refuse.md),
  [mirror-drops-share-groups-in-silence](mirror-drops-share-groups-in-silence.md),
  [mirror-joins-two-histories-of-a-compacted-topic](mirror-joins-two-histories-of-a-compacted-topic.md),
  [mirror-status-overlooks-a-source-that-has-regrown](mirror-status-overlooks-a-source-that-has-regrown.md),
  [mirror-status-shows-no-lag-where-the-mirror-has-stopped](mirror-status-shows-no-lag-where-the-mirror-has-stopped.md),
  [mirror-vouches-for-what-a-rollback-has-taken](mirror-vouches-for-what-a-rollback-has-taken.md),
  [move-that-names-a-drills-topic-passes-over-it](move-that-names-a-drills-topic-passes-over-it.md), [moves-keep-old-records](moves-keep-old-records.md),
  [moving-group-repeats-beside-a-deleted-topic](moving-group-repeats-beside-a-deleted-topic.md), [named-sarama-stores-twice](named-sarama-stores-twice.md),
  [new-coordinator-calls-an-open-transaction-committed](new-coordinator-calls-an-open-transaction-committed.md),
  [new-coordinator-lets-an-aborted-write-in](new-coordinator-lets-an-aborted-write-in.md), [new-disk-false-alarm](new-disk-false-alarm.md),
  [new-epoch-stores-twice](new-epoch-stores-twice.md),
  [new-term-forgets-the-connection-that-kafkajs-has-left](new-term-forgets-the-connection-that-kafkajs-has-left.md),
  [new-topic-inherits-forgotten-offsets](new-topic-inherits-forgotten-offsets.md),
  [next-standby-keeps-the-records-of-a-drill](next-standby-keeps-the-records-of-a-drill.md),
  [no-alert-fires-when-every-pod-is-gone](no-alert-fires-when-every-pod-is-gone.md), [no-such-group](no-such-group.md),
  [offset-of-old-topic](offset-of-old-topic.md), [old-disk-forgets-its-promise](old-disk-forgets-its-promise.md),
  [old-folder-restamped](old-folder-restamped.md), [old-leader-reorders-kafka-python](old-leader-reorders-kafka-python.md),
  [old-metadata-serves-deleted-records-from-the-store](old-metadata-serves-deleted-records-from-the-store.md),
  [old-restore-drops-the-added-markers](old-restore-drops-the-added-markers.md), [old-standby-backed-up-in-silence](old-standby-backed-up-in-silence.md),
  [orphan-loses-its-doubt-of-a-gap](orphan-loses-its-doubt-of-a-gap.md), [other-false-alarms](other-false-alarms.md),
  [overdue-write-blames-replicas](overdue-write-blames-replicas.md), [override-brings-deleted-keys-back](override-brings-deleted-keys-back.md),
  [overtaken-mirror-must-be-made-again](overtaken-mirror-must-be-made-again.md),
  [overtaken-report-raises-an-alarm-before-the-raise](overtaken-report-raises-an-alarm-before-the-raise.md),
  [own-epoch-ends-too-late](own-epoch-ends-too-late.md), [pattern-then-acl](pattern-then-acl.md), [policy-change](policy-change.md),
  [policy-change-brings-a-deleted-key-back](policy-change-brings-a-deleted-key-back.md), [positions-are-misread](positions-are-misread.md),
  [private-authority-shows-false-zeros](private-authority-shows-false-zeros.md),
  [produce-writes-no-tombstone-for-a-windows-file](produce-writes-no-tombstone-for-a-windows-file.md),
  [promote-forgets-a-flaw-once-compaction-ends](promote-forgets-a-flaw-once-compaction-ends.md),
  [promote-keeps-a-commit-that-the-source-has-deleted](promote-keeps-a-commit-that-the-source-has-deleted.md),
  [promotion-overlooks-a-first-commit-at-kafka](promotion-overlooks-a-first-commit-at-kafka.md),
  [promotion-vouches-for-what-the-standby-has-lost](promotion-vouches-for-what-the-standby-has-lost.md),
  [queued-commit-undoes-a-later-transaction](queued-commit-undoes-a-later-transaction.md), [quota-refuses-writes](quota-refuses-writes.md),
  [ready-though-out-of-sync](ready-though-out-of-sync.md), [ready-while-leaving-copy-is-empty](ready-while-leaving-copy-is-empty.md),
  [real-stores-differ](real-stores-differ.md),
  [records-that-are-written-again-lose-their-carriage-returns](records-that-are-written-again-lose-their-carriage-returns.md),
  [recreated-for-producer](recreated-for-producer.md), [redone-write-lets-an-aborted-one-in](redone-write-lets-an-aborted-one-in.md),
  [regrown-partition-inherits-a-commit](regrown-partition-inherits-a-commit.md), [removed-file-raises-alarm](removed-file-raises-alarm.md),
  [renamed-sarama-passes-for-kafkajs](renamed-sarama-passes-for-kafkajs.md), [reopened-topic-passes-for-copied](reopened-topic-passes-for-copied.md),
  [repeated-forced-promotion-forgets-its-doubts](repeated-forced-promotion-forgets-its-doubts.md),
  [repeated-promotion-objects-to-an-old-deletion](repeated-promotion-objects-to-an-old-deletion.md),
  [replay-revives-aborted-records](replay-revives-aborted-records.md), [reset-at-a-late-coordinator-is-cut-back](reset-at-a-late-coordinator-is-cut-back.md),
  [restart-forgets-damage](restart-forgets-damage.md), [restore-claims-an-earlier-backups-commits](restore-claims-an-earlier-backups-commits.md),
  [restore-claims-records-that-it-has-not-restored](restore-claims-records-that-it-has-not-restored.md),
  [restore-in-place-commits-an-aborted-transaction](restore-in-place-commits-an-aborted-transaction.md),
  [restore-strands-consumers](restore-strands-consumers.md), [retries-after-a-long-cut-are-stored-twice](retries-after-a-long-cut-are-stored-twice.md),
  [retry-with-another-header-is-stored-twice](retry-with-another-header-is-stored-twice.md),
  [returning-leader-takes-an-aborted-write](returning-leader-takes-an-aborted-write.md), [right-password-called-wrong](right-password-called-wrong.md),
  [safe-commit-has-the-newest-ones-metadata](safe-commit-has-the-newest-ones-metadata.md),
  [sarama-lists-topics-without-their-configs](sarama-lists-topics-without-their-configs.md),
  [saramas-aborted-write-is-committed](saramas-aborted-write-is-committed.md),
  [second-move-passes-over-a-reopened-topic](second-move-passes-over-a-reopened-topic.md), [seed-is-replaced](seed-is-replaced.md),
  [shut-out-yet-healthy](shut-out-yet-healthy.md), [slow-answers-stamp-early](slow-answers-stamp-early.md), [stale-delete-records](stale-delete-records.md),
  [stale-descriptions](stale-descriptions.md), [stale-leader-resets-consumer](stale-leader-resets-consumer.md), [stale-losses](stale-losses.md),
  [standby-aborts-a-committed-tombstone](standby-aborts-a-committed-tombstone.md), [standby-commits-an-aborted-record](standby-commits-an-aborted-record.md),
  [standby-of-version-10-tears-a-transaction-in-silence](standby-of-version-10-tears-a-transaction-in-silence.md),
  [static-member-stays](static-member-stays.md), [status-advises-a-reboot-that-stops-writes](status-advises-a-reboot-that-stops-writes.md),
  [status-hides-a-name-that-a-drained-broker-holds](status-hides-a-name-that-a-drained-broker-holds.md), [status-misjudges-damage](status-misjudges-damage.md),
  [steady-producers-of-the-brief-are-refused](steady-producers-of-the-brief-are-refused.md),
  [step-back-sends-a-group-to-the-start](step-back-sends-a-group-to-the-start.md),
  [stock-list-misses-groups-in-a-clean-restart](stock-list-misses-groups-in-a-clean-restart.md),
  [take-over-commits-an-unfinished-transaction](take-over-commits-an-unfinished-transaction.md),
  [timed-out-commit-of-librdkafka-undoes-a-later-one](timed-out-commit-of-librdkafka-undoes-a-later-one.md),
  [topic-that-was-reopened-before-the-raise-is-never-copied-again](topic-that-was-reopened-before-the-raise-is-never-copied-again.md),
  [transaction-without-keys-commits-records-twice](transaction-without-keys-commits-records-twice.md),
  [trimmed-standby-tells-a-wrong-end-of-the-sources-epoch](trimmed-standby-tells-a-wrong-end-of-the-sources-epoch.md),
  [two-gateways-deliver-a-record-twice](two-gateways-deliver-a-record-twice.md),
  [two-minutes-are-promised-for-an-old-broker](two-minutes-are-promised-for-an-old-broker.md), [two-survivors-take-over](two-survivors-take-over.md),
  [unawaited-write-dropped](unawaited-write-dropped.md), [uncertain-alarm-is-false](uncertain-alarm-is-false.md),
  [unerased-seconds-is-zero-during-a-start](unerased-seconds-is-zero-during-a-start.md),
  [unread-orphan-tears-a-transaction](unread-orphan-tears-a-transaction.md), [unreadable-batches](unreadable-batches.md),
  [unreadable-coordinator-is-not-told](unreadable-coordinator-is-not-told.md), [unset-unknown-name](unset-unknown-name.md),
  [verify-misses-a-forgotten-producer](verify-misses-a-forgotten-producer.md),
  [verify-passes-a-group-that-went-back-to-the-source](verify-passes-a-group-that-went-back-to-the-source.md),
  [verify-passes-without-users-and-acls](verify-passes-without-users-and-acls.md), [very-old-log-raises-a-false-alarm](very-old-log-raises-a-false-alarm.md),
  [whole-restore-after-one-topic-drops-access](whole-restore-after-one-topic-drops-access.md), [wide-sarama-stores-twice](wide-sarama-stores-twice.md),
  [wiped-seeds-found-again](wiped-seeds-found-again.md), [write-of-a-dead-kafkajs-undoes-a-later-one](write-of-a-dead-kafkajs-undoes-a-later-one.md).
- **Crashes and hangs:** [a-damaged-count-ends-a-range](a-damaged-count-ends-a-range.md),
  [abort-after-a-lost-request-ends-librdkafka](abort-after-a-lost-request-ends-librdkafka.md),
  [abort-of-librdkafka-stalls-the-next-transaction](abort-of-librdkafka-stalls-the-next-transaction.md),
  [another-applications-group-stops-cuts](another-applications-group-stops-cuts.md), [arrival-cannot-reach-leader](arrival-cannot-reach-leader.md),
  [arriving-replica-mends-without-end](arriving-replica-mends-without-end.md), [assignments-pass-the-limit-of-groups](assignments-pass-the-limit-of-groups.md),
  [backlog-becomes-a-storm-of-retries](backlog-becomes-a-storm-of-retries.md),
  [backup-never-ends-while-topics-are-deleted](backup-never-ends-while-topics-are-deleted.md),
  [bad-sector-ends-a-broker-after-every-start](bad-sector-ends-a-broker-after-every-start.md), [batch-outlasts-link](batch-outlasts-link.md),
  [blocked-log](blocked-log.md), [broken-upgrade-spreads-to-a-broker-that-crashes](broken-upgrade-spreads-to-a-broker-that-crashes.md),
  [busy-partition-hides-a-quiet-ones-end](busy-partition-hides-a-quiet-ones-end.md), [clean-stop-lists-no-brokers](clean-stop-lists-no-brokers.md),
  [client-of-a-whole-minority-stays](client-of-a-whole-minority-stays.md), [colliding-producer-ids](colliding-producer-ids.md),
  [compaction-blocks-other-topics](compaction-blocks-other-topics.md), [compaction-of-large-keys](compaction-of-large-keys.md),
  [concurrent-kafkajs-is-refused-for-good](concurrent-kafkajs-is-refused-for-good.md),
  [concurrent-kafkajs-never-recovers](concurrent-kafkajs-never-recovers.md), [consume-waits-for-ever](consume-waits-for-ever.md),
  [copy-of-a-compacted-topic-has-a-transaction-that-never-ends](copy-of-a-compacted-topic-has-a-transaction-that-never-ends.md),
  [corrupt-file-holds-scrub-and-start](corrupt-file-holds-scrub-and-start.md), [costly-start](costly-start.md),
  [cut-off-broker-keeps-kafka-go-out](cut-off-broker-keeps-kafka-go-out.md), [cut-off-broker-keeps-new-clients-out](cut-off-broker-keeps-new-clients-out.md),
  [cut-off-broker-stops-all-uploads](cut-off-broker-stops-all-uploads.md), [damaged-full-disk-stays-down](damaged-full-disk-stays-down.md),
  [damaged-leader-yields-in-vain](damaged-leader-yields-in-vain.md),
  [dashboard-ends-a-broker-at-its-limit-on-tasks](dashboard-ends-a-broker-at-its-limit-on-tasks.md),
  [dead-member-outlives-moves](dead-member-outlives-moves.md), [delay-finer-than-the-clock](delay-finer-than-the-clock.md),
  [deleted-segments-wait-for-a-checkpoint-without-room](deleted-segments-wait-for-a-checkpoint-without-room.md),
  [deleted-topic-stops-a-group-after-the-move](deleted-topic-stops-a-group-after-the-move.md),
  [deleted-topic-stops-all-compaction](deleted-topic-stops-all-compaction.md), [deletion-on-full-disk-hangs](deletion-on-full-disk-hangs.md),
  [demoted-while-moving](demoted-while-moving.md), [deposed-leader-awaits-an-answer](deposed-leader-awaits-an-answer.md),
  [drain-of-a-live-broker-never-ends](drain-of-a-live-broker-never-ends.md), [drain-waits-for-ever](drain-waits-for-ever.md),
  [emptied-batch-makes-old-kafka-python-throw](emptied-batch-makes-old-kafka-python-throw.md),
  [explicit-franz-go-waits-after-each-abort](explicit-franz-go-waits-after-each-abort.md), [far-admin-row-times-out](far-admin-row-times-out.md),
  [far-leaders-are-out-of-a-gateways-reach](far-leaders-are-out-of-a-gateways-reach.md),
  [fetch-session-stands-at-its-gateway](fetch-session-stands-at-its-gateway.md), [few-files](few-files.md),
  [folder-object-stops-all-emptying](folder-object-stops-all-emptying.md), [follow-after-grow](follow-after-grow.md), [follow-recreated](follow-recreated.md),
  [follower-strands-a-consumer-of-uploaded-records](follower-strands-a-consumer-of-uploaded-records.md),
  [forced-leader-at-a-standby-bars-its-promotion](forced-leader-at-a-standby-bars-its-promotion.md),
  [full-follower-takes-the-overhang](full-follower-takes-the-overhang.md), [full-reads](full-reads.md),
  [full-store-is-never-emptied-after-a-restart](full-store-is-never-emptied-after-a-restart.md), [full-then-retention](full-then-retention.md),
  [greatest-time-scans-the-store](greatest-time-scans-the-store.md), [half-deaf-voter](half-deaf-voter.md),
  [hang-up-ends-the-admin-of-an-older-sarama](hang-up-ends-the-admin-of-an-older-sarama.md),
  [hang-ups-end-consumers-of-kafkajs](hang-ups-end-consumers-of-kafkajs.md), [heartbeat-while-loading-ends-aiokafka](heartbeat-while-loading-ends-aiokafka.md),
  [helm-rollback-stops-brokers-that-were-not-drained](helm-rollback-stops-brokers-that-were-not-drained.md),
  [hole-before-a-gap-is-mended-for-ever](hole-before-a-gap-is-mended-for-ever.md),
  [hung-follower-beside-a-restarted-leader](hung-follower-beside-a-restarted-leader.md), [hung-leader-elected-again](hung-leader-elected-again.md),
  [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), [hung-voter-keeps-a-useless-leader](hung-voter-keeps-a-useless-leader.md),
  [idempotent-kafkajs-stands-still](idempotent-kafkajs-stands-still.md), [idle-leader-stays](idle-leader-stays.md),
  [idle-partition-behind-a-cut-link-fails-every-fetch](idle-partition-behind-a-cut-link-fails-every-fetch.md),
  [idle-voters-cannot-elect](idle-voters-cannot-elect.md), [interface-made-anew](interface-made-anew.md),
  [kafka-3-on-zookeeper-cannot-be-mirrored](kafka-3-on-zookeeper-cannot-be-mirrored.md),
  [kafka-go-stops-at-emptied-batches](kafka-go-stops-at-emptied-batches.md),
  [kafkajs-cannot-commit-after-its-second-reconnection](kafkajs-cannot-commit-after-its-second-reconnection.md),
  [kafkajs-is-hung-up-on-for-good](kafkajs-is-hung-up-on-for-good.md), [kafkajs-is-shut-out-without-a-controller](kafkajs-is-shut-out-without-a-controller.md),
  [kafkajs-stops-at-emptied-batches](kafkajs-stops-at-emptied-batches.md), [kafkajs-stops-reading-after-a-cut](kafkajs-stops-reading-after-a-cut.md),
  [kafkajs-with-repeated-records-stands-still](kafkajs-with-repeated-records-stands-still.md),
  [killed-follower-strands-kafkajs](killed-follower-strands-kafkajs.md), [large-poll-is-never-acknowledged](large-poll-is-never-acknowledged.md),
  [last-records-wait-for-each-open-transaction](last-records-wait-for-each-open-transaction.md),
  [late-heartbeat-undoes-a-later-subscription](late-heartbeat-undoes-a-later-subscription.md),
  [late-messages-put-off-elections-after-an-adoption](late-messages-put-off-elections-after-an-adoption.md),
  [late-replica-of-a-newly-tiered-topic-needs-the-store](late-replica-of-a-newly-tiered-topic-needs-the-store.md),
  [leader-of-two-copies-stalls-again-and-again](leader-of-two-copies-stalls-again-and-again.md), [leftovers-hide-an-object](leftovers-hide-an-object.md),
  [librdkafka-hangs-after-a-blackout](librdkafka-hangs-after-a-blackout.md), [lone-successor-never-compacts](lone-successor-never-compacts.md),
  [lone-successor-stalls-java-consumer](lone-successor-stalls-java-consumer.md), [lone-survivor-cannot-use-its-deed](lone-survivor-cannot-use-its-deed.md),
  [lying-peer-panics](lying-peer-panics.md), [many-acls-slow-restart](many-acls-slow-restart.md),
  [many-batches-of-one-producer](many-batches-of-one-producer.md), [many-groups-freeze-the-health-checks](many-groups-freeze-the-health-checks.md),
  [many-producers-stop-a-standbys-cuts](many-producers-stop-a-standbys-cuts.md), [many-topics-put-off-the-first-cut](many-topics-put-off-the-first-cut.md),
  [mirror-stops-at-replaced-transactions](mirror-stops-at-replaced-transactions.md), [move-to-full-disk](move-to-full-disk.md),
  [moved-cluster-never-uploads-to-a-store-with-hiccups](moved-cluster-never-uploads-to-a-store-with-hiccups.md),
  [moved-coordinator-strands-librdkafka](moved-coordinator-strands-librdkafka.md), [moving-leader-stays](moving-leader-stays.md),
  [name-stays-held-after-its-broker-is-back](name-stays-held-after-its-broker-is-back.md),
  [new-config-value-stops-the-controller](new-config-value-stops-the-controller.md),
  [new-epoch-stands-still-for-its-comparisons](new-epoch-stands-still-for-its-comparisons.md),
  [new-leader-of-a-newly-tiered-topic-needs-the-store](new-leader-of-a-newly-tiered-topic-needs-the-store.md),
  [new-producer-waits-for-a-partition-with-nothing-open](new-producer-waits-for-a-partition-with-nothing-open.md),
  [new-topics-stall-a-group-with-patterns](new-topics-stall-a-group-with-patterns.md), [new-voter-is-not-answered](new-voter-is-not-answered.md),
  [no-start-without-room](no-start-without-room.md), [nobody-fences](nobody-fences.md), [nobody-freezes](nobody-freezes.md),
  [odd-answer-to-a-deletion-ends-brokers](odd-answer-to-a-deletion-ends-brokers.md), [odd-session-hangs-broker](odd-session-hangs-broker.md),
  [old-broker-answers-a-detour](old-broker-answers-a-detour.md), [old-metadata-bars-a-start](old-metadata-bars-a-start.md),
  [older-sarama-fails-its-transaction-after-an-abort](older-sarama-fails-its-transaction-after-an-abort.md),
  [once-forgotten-kafkajs-fails-send-after-send](once-forgotten-kafkajs-fails-send-after-send.md),
  [one-cut-link-holds-readers-past-the-time-out](one-cut-link-holds-readers-past-the-time-out.md),
  [one-cut-link-stops-dead-letters](one-cut-link-stops-dead-letters.md),
  [one-offset-delete-stalls-the-coordinator](one-offset-delete-stalls-the-coordinator.md),
  [one-refusal-stops-an-older-sarama](one-refusal-stops-an-older-sarama.md),
  [open-transaction-keeps-a-full-cluster-full](open-transaction-keeps-a-full-cluster-full.md),
  [open-transaction-stops-a-copy-of-the-last-release](open-transaction-stops-a-copy-of-the-last-release.md),
  [outside-data-reaches-five-assertions](outside-data-reaches-five-assertions.md), [own-name-is-loopback](own-name-is-loopback.md),
  [pair-swaps-addresses](pair-swaps-addresses.md), [passing-topics-stop-a-standbys-deletions](passing-topics-stop-a-standbys-deletions.md),
  [paused-broker-does-not-follow-voters-that-went-back](paused-broker-does-not-follow-voters-that-went-back.md),
  [pipelined-admin-refused-for-good](pipelined-admin-refused-for-good.md), [promise-displaces-follow](promise-displaces-follow.md),
  [proxy-never-asks-the-last-broker](proxy-never-asks-the-last-broker.md), [raise-keeps-a-users-transaction-topic](raise-keeps-a-users-transaction-topic.md),
  [rebuild-fills-all](rebuild-fills-all.md), [recompression-takes-gigabytes](recompression-takes-gigabytes.md),
  [refused-metadata-ends-a-transactional-kafkajs](refused-metadata-ends-a-transactional-kafkajs.md),
  [renamed-librdkafka-hangs-after-a-blackout](renamed-librdkafka-hangs-after-a-blackout.md),
  [reopened-transaction-stops-every-reader](reopened-transaction-stops-every-reader.md), [reset-handshake](reset-handshake.md),
  [restart-fails-the-transaction-after-an-abort](restart-fails-the-transaction-after-an-abort.md),
  [restarted-broker-is-never-linked](restarted-broker-is-never-linked.md), [resting-follower-keeps-writes-waiting](resting-follower-keeps-writes-waiting.md),
  [restore-cannot-go-on-beside-a-topic-that-it-let-be-made](restore-cannot-go-on-beside-a-topic-that-it-let-be-made.md),
  [restore-ends-a-quiet-idempotent-producer](restore-ends-a-quiet-idempotent-producer.md),
  [restore-of-a-tiered-topic-fills-the-disks](restore-of-a-tiered-topic-fills-the-disks.md), [retention-starves-compaction](retention-starves-compaction.md),
  [retry-after-an-earlier-abort-is-refused](retry-after-an-earlier-abort-is-refused.md),
  [returning-leader-refuses-every-batch](returning-leader-refuses-every-batch.md), [routers-address](routers-address.md),
  [seek-of-last-records-fails-beside-retention](seek-of-last-records-fails-beside-retention.md),
  [share-group-with-an-old-name-stops-a-restore](share-group-with-an-old-name-stops-a-restore.md),
  [short-key-lets-a-stranger-end-the-broker](short-key-lets-a-stranger-end-the-broker.md),
  [shortened-retention-frees-nothing-before-the-raise](shortened-retention-frees-nothing-before-the-raise.md),
  [single-copy-stalls-behind-a-deletion](single-copy-stalls-behind-a-deletion.md),
  [single-copy-stalls-while-the-source-deletes](single-copy-stalls-while-the-source-deletes.md), [skip-never-fills](skip-never-fills.md),
  [slow-consumer-starves](slow-consumer-starves.md), [slow-voters-demote-nobody](slow-voters-demote-nobody.md),
  [source-that-commits-by-interval-never-commits](source-that-commits-by-interval-never-commits.md),
  [spare-member-leaves-a-topic-unread](spare-member-leaves-a-topic-unread.md), [stale-names](stale-names.md),
  [start-on-a-full-disk-crawls](start-on-a-full-disk-crawls.md),
  [static-member-and-rebalance-wait-for-each-other](static-member-and-rebalance-wait-for-each-other.md),
  [static-member-that-restarts-amid-a-handover-orphans-partitions](static-member-that-restarts-amid-a-handover-orphans-partitions.md),
  [stop-before-the-raise-is-not-believed](stop-before-the-raise-is-not-believed.md), [stop-during-change-of-voters](stop-during-change-of-voters.md),
  [stuck-io-thread-goes-unnoticed](stuck-io-thread-goes-unnoticed.md), [sync-while-loading](sync-while-loading.md),
  [thread-limit-ends-the-broker](thread-limit-ends-the-broker.md), [tiering-begins-while-the-store-is-away](tiering-begins-while-the-store-is-away.md),
  [topic-that-grows-while-a-static-leader-restarts-is-not-read](topic-that-grows-while-a-static-leader-restarts-is-not-read.md),
  [two-cut-off-brokers-keep-their-producers](two-cut-off-brokers-keep-their-producers.md),
  [uncommitted-kafkajs-keeps-a-dead-follower](uncommitted-kafkajs-keeps-a-dead-follower.md),
  [unfitting-patches-raise-no-alarm](unfitting-patches-raise-no-alarm.md), [unheard-partition-stays-taken](unheard-partition-stays-taken.md),
  [unreadable-checkpoint-copy](unreadable-checkpoint-copy.md), [unreadable-unused-block](unreadable-unused-block.md),
  [unvouched-leader-stays](unvouched-leader-stays.md), [upgrade-locks-groups-out](upgrade-locks-groups-out.md),
  [way-back-pins-kafkajs-to-a-dead-leader](way-back-pins-kafkajs-to-a-dead-leader.md),
  [why-refuses-for-a-partition-without-a-commit](why-refuses-for-a-partition-without-a-commit.md),
  [young-store-without-checkpoints-cannot-start](young-store-without-checkpoints-cannot-start.md).
- **Security holes:** [acl-remove-takes-both](acl-remove-takes-both.md), [admin-answers-uncharged](admin-answers-uncharged.md),
  [apply-that-waited-at-its-question-grants-what-no-file-does](apply-that-waited-at-its-question-grants-what-no-file-does.md),
  [audit-lines-are-lost](audit-lines-are-lost.md),
  [audit-log-lacks-outcomes-and-denials-of-share-groups](audit-log-lacks-outcomes-and-denials-of-share-groups.md),
  [carriage-returns-hide-a-files-settings](carriage-returns-hide-a-files-settings.md), [certificates-cannot-be-revoked](certificates-cannot-be-revoked.md),
  [certificates-go-by-one-clock](certificates-go-by-one-clock.md), [config-value-forges-an-audit-line](config-value-forges-an-audit-line.md),
  [costly-chain](costly-chain.md), [crowd-lock-out](crowd-lock-out.md), [crowded-dashboard](crowded-dashboard.md),
  [cut-off-broker-keeps-acls](cut-off-broker-keeps-acls.md), [data-folder-is-open-to-all](data-folder-is-open-to-all.md),
  [dead-letters-reach-a-user-who-may-not-read-their-topic](dead-letters-reach-a-user-who-may-not-read-their-topic.md),
  [dead-letters-stall-their-broker](dead-letters-stall-their-broker.md), [deleted-groups-leave-no-audit-line](deleted-groups-leave-no-audit-line.md),
  [deleted-onlooker](deleted-onlooker.md), [deleted-user-reads-behind-a-cut](deleted-user-reads-behind-a-cut.md),
  [deleted-user-stays-in](deleted-user-stays-in.md),
  [denial-by-kafkas-name-for-a-certificate-does-not-bind](denial-by-kafkas-name-for-a-certificate-does-not-bind.md),
  [denial-with-kafkas-escapes-does-not-bind](denial-with-kafkas-escapes-does-not-bind.md), [free-answers](free-answers.md),
  [group-configs-stop-changes-of-passwords](group-configs-stop-changes-of-passwords.md), [hook-sees-secrets](hook-sees-secrets.md),
  [login-outlasts-password](login-outlasts-password.md), [mirror-copies-an-allow-without-its-deny](mirror-copies-an-allow-without-its-deny.md),
  [mirror-removes-a-deny-and-keeps-its-allow](mirror-removes-a-deny-and-keeps-its-allow.md), [nobody-demotes](nobody-demotes.md),
  [old-password-stays](old-password-stays.md), [one-clock-decides-logins-while-a-broker-is-down](one-clock-decides-logins-while-a-broker-is-down.md),
  [one-note-of-flaws-takes-gigabytes](one-note-of-flaws-takes-gigabytes.md), [one-open-broker](one-open-broker.md),
  [one-slow-clock-lets-an-expired-token-in](one-slow-clock-lets-an-expired-token-in.md),
  [one-visitor-shuts-the-others-out](one-visitor-shuts-the-others-out.md), [other-user-writes-into-a-transaction](other-user-writes-into-a-transaction.md),
  [pages-show-groups-to-a-denied-host](pages-show-groups-to-a-denied-host.md), [pages-show-lag-to-a-denied-host](pages-show-lag-to-a-denied-host.md),
  [pinned-answers](pinned-answers.md), [pinned-requests](pinned-requests.md), [plain-lock-out](plain-lock-out.md), [quota-evaded](quota-evaded.md),
  [quota-of-another](quota-of-another.md), [reader-demotes](reader-demotes.md), [revoked-admin](revoked-admin.md),
  [second-settings-file-is-not-read](second-settings-file-is-not-read.md),
  [second-whole-restore-brings-a-deleted-user-back](second-whole-restore-brings-a-deleted-user-back.md),
  [share-fetch-gives-records-after-the-right-is-gone](share-fetch-gives-records-after-the-right-is-gone.md),
  [share-session-of-unknown-partitions-stalls-its-broker](share-session-of-unknown-partitions-stalls-its-broker.md),
  [standby-keeps-a-deleted-user](standby-keeps-a-deleted-user.md), [starred-deny-of-a-file-denies-nothing](starred-deny-of-a-file-denies-nothing.md),
  [starred-prefix-of-groups-denies-nothing](starred-prefix-of-groups-denies-nothing.md), [stranger-demotes](stranger-demotes.md),
  [super-user-by-kafkas-name-is-bound](super-user-by-kafkas-name-is-bound.md), [user-of-one-group-stops-the-mirror](user-of-one-group-stops-the-mirror.md),
  [user-that-is-deleted-amid-a-drill-stays-at-the-standby](user-that-is-deleted-amid-a-drill-stays-at-the-standby.md),
  [weak-secret-founds-a-cluster](weak-secret-founds-a-cluster.md), [withdrawn-last-key-goes-on-working](withdrawn-last-key-goes-on-working.md).
- **Other broken promises:** [added-partitions-fail-a-send-of-kafkajs](added-partitions-fail-a-send-of-kafkajs.md),
  [advice-after-a-failed-login-leads-nowhere](advice-after-a-failed-login-leads-nowhere.md), [anchors-window](anchors-window.md),
  [backup-fails-if-a-topic-is-deleted](backup-fails-if-a-topic-is-deleted.md), [bad-lz4-block-stops-consumers](bad-lz4-block-stops-consumers.md),
  [blind-witness](blind-witness.md), [briefs-size-passes-two-bounds](briefs-size-passes-two-bounds.md),
  [broker-that-cannot-register-stays-unheard](broker-that-cannot-register-stays-unheard.md),
  [broker-without-authorities-cannot-use-s3](broker-without-authorities-cannot-use-s3.md), [busy-controller-is-deposed](busy-controller-is-deposed.md),
  [busy-log-starves-scrub](busy-log-starves-scrub.md), [busy-partition-never-catches-up](busy-partition-never-catches-up.md),
  [busy-standby-has-whole-transactions](busy-standby-has-whole-transactions.md), [candidate-helps-its-rival](candidate-helps-its-rival.md),
  [catching-up-buries-live-writes](catching-up-buries-live-writes.md), [catching-up-climbs-on-its-own-harm](catching-up-climbs-on-its-own-harm.md),
  [catching-up-crawls-on-far-links](catching-up-crawls-on-far-links.md),
  [clean-stop-is-not-believed-of-a-moved-folder](clean-stop-is-not-believed-of-a-moved-folder.md), [closed-window-resets](closed-window-resets.md),
  [cold-partition-holds-up-a-gateways-fetch](cold-partition-holds-up-a-gateways-fetch.md),
  [command-config-changes-passwords-that-clients-take](command-config-changes-passwords-that-clients-take.md),
  [commands-say-the-wrong-words](commands-say-the-wrong-words.md), [commit-stays-torn-below-the-minimum](commit-stays-torn-below-the-minimum.md),
  [compaction-never-fits](compaction-never-fits.md), [compaction-of-default-segments-never-fits](compaction-of-default-segments-never-fits.md),
  [copy-of-a-standby-of-kafka-fails](copy-of-a-standby-of-kafka-fails.md), [crash-beside-silent-voter](crash-beside-silent-voter.md),
  [crash-while-starting-costs-trust](crash-while-starting-costs-trust.md), [crawling-leader-answers-too-late](crawling-leader-answers-too-late.md),
  [crawling-leader-once-answered-late](crawling-leader-once-answered-late.md),
  [cut-off-broker-fails-new-producers-of-franz-go](cut-off-broker-fails-new-producers-of-franz-go.md),
  [cut-off-broker-holds-up-deletions](cut-off-broker-holds-up-deletions.md), [damage-not-read-again](damage-not-read-again.md),
  [damaged-bundle-stalls-an-erasure](damaged-bundle-stalls-an-erasure.md), [damaged-copy-cannot-lead](damaged-copy-cannot-lead.md),
  [damaged-log-holds-shared-files](damaged-log-holds-shared-files.md), [dashboard-keeps-old-authority](dashboard-keeps-old-authority.md),
  [data-dir-list-makes-one-folder](data-dir-list-makes-one-folder.md),
  [deleted-batches-fail-new-sends-of-kafkajs](deleted-batches-fail-new-sends-of-kafkajs.md),
  [deleted-named-topic-stops-the-backup-after-next](deleted-named-topic-stops-the-backup-after-next.md),
  [deleted-promoted-topic-stops-an-older-mirror](deleted-promoted-topic-stops-an-older-mirror.md),
  [deleted-topic-keeps-its-room-behind-one-small-segment](deleted-topic-keeps-its-room-behind-one-small-segment.md),
  [deleted-value-never-compacted](deleted-value-never-compacted.md), [deletion-calls-a-sound-store-away](deletion-calls-a-sound-store-away.md),
  [demoted-broker-holds-its-clients](demoted-broker-holds-its-clients.md), [demoted-leader-comes-back](demoted-leader-comes-back.md),
  [demoted-leader-keeps-it](demoted-leader-keeps-it.md),
  [dismissed-producer-never-hears-of-the-new-leader](dismissed-producer-never-hears-of-the-new-leader.md),
  [doubt-of-a-deleted-topic-fails-every-backup](doubt-of-a-deleted-topic-fails-every-backup.md), [doubt-stays-on-a-whole-copy](doubt-stays-on-a-whole-copy.md),
  [drained-broker-rejoins](drained-broker-rejoins.md), [drought-is-called-healthy](drought-is-called-healthy.md),
  [election-waits-twice](election-waits-twice.md), [emptied-log-stays-cramped](emptied-log-stays-cramped.md),
  [empty-policy-refuses-delete-records](empty-policy-refuses-delete-records.md), [erasure-misses-a-shared-file](erasure-misses-a-shared-file.md),
  [erasure-misses-its-deadline-among-many-logs](erasure-misses-its-deadline-among-many-logs.md), [erasure-skips-objects](erasure-skips-objects.md),
  [erasure-that-cannot-delete-copies-without-end](erasure-that-cannot-delete-copies-without-end.md),
  [evicted-transactional-id-is-refused-at-every-start](evicted-transactional-id-is-refused-at-every-start.md),
  [failed-unawaited-write-drops-those-behind-it](failed-unawaited-write-drops-those-behind-it.md), [far-zone](far-zone.md),
  [fatal-error-is-no-json](fatal-error-is-no-json.md), [finished-backlog-fails-backups](finished-backlog-fails-backups.md),
  [first-tunnel-fails-the-transaction-after-an-abort](first-tunnel-fails-the-transaction-after-an-abort.md),
  [follower-stays-out-while-links-are-full](follower-stays-out-while-links-are-full.md),
  [follower-with-slow-syncs-leaves-at-once](follower-with-slow-syncs-leaves-at-once.md),
  [forced-promotion-takes-a-finished-group-to-the-start](forced-promotion-takes-a-finished-group-to-the-start.md),
  [former-controller-bars-take-over](former-controller-bars-take-over.md), [franz-go-waits](franz-go-waits.md),
  [frequent-pauses-count-as-none](frequent-pauses-count-as-none.md), [frozen-machine-loses-leaders](frozen-machine-loses-leaders.md),
  [garbled-leftover-is-never-erased](garbled-leftover-is-never-erased.md),
  [gateways-repeat-passes-for-the-producers](gateways-repeat-passes-for-the-producers.md),
  [greatest-time-waits-for-an-open-transaction](greatest-time-waits-for-an-open-transaction.md),
  [half-hung-link-passes-its-trial](half-hung-link-passes-its-trial.md), [hangs-up-without-controller](hangs-up-without-controller.md),
  [held-back-unawaited-writes-are-dropped](held-back-unawaited-writes-are-dropped.md),
  [hierarchical-namespace-stops-emptying](hierarchical-namespace-stops-emptying.md),
  [hung-disk-shields-every-slow-broker](hung-disk-shields-every-slow-broker.md), [hung-log-keeps-a-deleted-batch](hung-log-keeps-a-deleted-batch.md),
  [hung-voter-of-bare-majority](hung-voter-of-bare-majority.md), [idle-consumers-wake-each-other](idle-consumers-wake-each-other.md),
  [idle-leader-keeps-a-dead-member](idle-leader-keeps-a-dead-member.md), [init-returns-before-brokers-serve](init-returns-before-brokers-serve.md),
  [invalid-certificate-is-loaded](invalid-certificate-is-loaded.md),
  [kafkajs-cannot-commit-at-a-new-coordinator](kafkajs-cannot-commit-at-a-new-coordinator.md),
  [kafkajs-is-refused-for-good-over-a-header](kafkajs-is-refused-for-good-over-a-header.md),
  [kafkajs-passes-the-admission-of-writes](kafkajs-passes-the-admission-of-writes.md),
  [kafkajs-standby-cannot-send-offsets](kafkajs-standby-cannot-send-offsets.md),
  [killed-backup-leaves-a-part-of-an-object](killed-backup-leaves-a-part-of-an-object.md),
  [killed-upload-outlasts-its-topic](killed-upload-outlasts-its-topic.md), [large-group-cannot-be-restored](large-group-cannot-be-restored.md),
  [large-groups-stop-every-backup](large-groups-stop-every-backup.md), [large-packets-lost](large-packets-lost.md),
  [late-add-of-fenced-heir](late-add-of-fenced-heir.md), [late-heartbeat-undoes-a-subscription](late-heartbeat-undoes-a-subscription.md),
  [late-heartbeats-put-off-an-election](late-heartbeats-put-off-an-election.md),
  [late-join-fences-a-static-members-successor](late-join-fences-a-static-members-successor.md),
  [late-message-passes-for-a-blackout](late-message-passes-for-a-blackout.md),
  [late-start-aborts-a-later-transaction](late-start-aborts-a-later-transaction.md), [late-start-fences-a-standby](late-start-fences-a-standby.md),
  [later-promotion-closes-a-topic-in-use](later-promotion-closes-a-topic-in-use.md), [later-share-group-is-not-named](later-share-group-is-not-named.md),
  [leap-of-the-clocks-aborts-transactions](leap-of-the-clocks-aborts-transactions.md),
  [lease-uses-up-the-wait-for-the-disk](lease-uses-up-the-wait-for-the-disk.md), [limping-leader](limping-leader.md),
  [lists-fail-in-a-clean-restart](lists-fail-in-a-clean-restart.md), [locked-status-after-blackout](locked-status-after-blackout.md),
  [login-test-is-weaker](login-test-is-weaker.md), [lone-replica-hides-the-tail](lone-replica-hides-the-tail.md), [long-probation](long-probation.md),
  [long-silent-voter-cannot-stand-in](long-silent-voter-cannot-stand-in.md), [long-tail-is-not-calm](long-tail-is-not-calm.md),
  [long-visits-in-a-row](long-visits-in-a-row.md), [maintenance-stops-a-mirror-that-does-not-need-it](maintenance-stops-a-mirror-that-does-not-need-it.md),
  [mended-damage-goes-untold](mended-damage-goes-untold.md), [mended-damage-is-not-shown](mended-damage-is-not-shown.md),
  [mirrored-gap-outdates-a-copy](mirrored-gap-outdates-a-copy.md), [mirrored-producer-ids-collide](mirrored-producer-ids-collide.md),
  [missed-raise-refuses-transactions](missed-raise-refuses-transactions.md), [monitor-makes-a-promotion-refuse](monitor-makes-a-promotion-refuse.md),
  [monitor-rewinds-a-transactional-member](monitor-rewinds-a-transactional-member.md), [move-ends-below-minimum](move-ends-below-minimum.md),
  [narrow-link-is-found-late](narrow-link-is-found-late.md), [needed-follower-yet-healthy](needed-follower-yet-healthy.md),
  [needless-hang-ups](needless-hang-ups.md), [never-catches-up](never-catches-up.md),
  [new-connections-are-refused-after-a-fence](new-connections-are-refused-after-a-fence.md), [newcomer-is-taken-for-a-copy](newcomer-is-taken-for-a-copy.md),
  [object-alarm-outlasts-short-epochs](object-alarm-outlasts-short-epochs.md), [old-binary-opens-a-raised-folder](old-binary-opens-a-raised-folder.md),
  [old-handshake-cannot-log-in](old-handshake-cannot-log-in.md), [older-object-keeps-records-before-its-base](older-object-keeps-records-before-its-base.md),
  [one-doubtful-retry-passes-for-an-eviction](one-doubtful-retry-passes-for-an-eviction.md),
  [one-refused-record-fails-all-later-transactions](one-refused-record-fails-all-later-transactions.md),
  [open-transaction-stops-a-second-standby](open-transaction-stops-a-second-standby.md), [overloaded-proxy](overloaded-proxy.md),
  [oversized-record-stalls-its-producer](oversized-record-stalls-its-producer.md), [pattern-dialect](pattern-dialect.md),
  [pauses-put-off-the-rebuild](pauses-put-off-the-rebuild.md), [pinned-id-dead-end](pinned-id-dead-end.md), [placement-leaves-a-gap](placement-leaves-a-gap.md),
  [promise-beyond-the-end](promise-beyond-the-end.md), [proxy-needs-dns](proxy-needs-dns.md), [proxy-reload](proxy-reload.md),
  [quick-guessing](quick-guessing.md), [quiet-batches-pin-whole-frames](quiet-batches-pin-whole-frames.md),
  [quiet-producer-dies-at-a-new-replica](quiet-producer-dies-at-a-new-replica.md), [quiet-sarama-fails-its-sends](quiet-sarama-fails-its-sends.md),
  [quiet-topic-outstays-segment-ms](quiet-topic-outstays-segment-ms.md),
  [quota-of-a-crowd-holds-back-another-client](quota-of-a-crowd-holds-back-another-client.md), [rare-hiccups](rare-hiccups.md),
  [ready-though-out-of-sync-not-found-slow](ready-though-out-of-sync-not-found-slow.md), [reassignment-undone](reassignment-undone.md),
  [record-deleted-before-its-upload-is-never-erased](record-deleted-before-its-upload-is-never-erased.md),
  [recovery-from-before-the-upgrade-is-told-no-deed](recovery-from-before-the-upgrade-is-told-no-deed.md),
  [refused-first-batch-is-forgotten-in-a-restart](refused-first-batch-is-forgotten-in-a-restart.md),
  [refused-object-is-called-an-outage](refused-object-is-called-an-outage.md), [reload-renews-a-dead-members-session](reload-renews-a-dead-members-session.md),
  [removed-copy-is-only-set-aside](removed-copy-is-only-set-aside.md), [repeated-damage-voids-election](repeated-damage-voids-election.md),
  [repeated-markers-crowd-a-link](repeated-markers-crowd-a-link.md), [repeated-promotion-leaves-the-source-open](repeated-promotion-leaves-the-source-open.md),
  [replay-of-mixed-batches-takes-twice-the-memory](replay-of-mixed-batches-takes-twice-the-memory.md),
  [restart-fails-all-later-transactions-without-keys](restart-fails-all-later-transactions-without-keys.md),
  [restarted-container-loses-its-vote](restarted-container-loses-its-vote.md), [restarted-lone-leader-hides-more](restarted-lone-leader-hides-more.md),
  [restarts-starve-scrub](restarts-starve-scrub.md), [restore-beside-a-stopped-broker-keeps-one-replica](restore-beside-a-stopped-broker-keeps-one-replica.md),
  [restore-lets-a-producer-make-its-topic](restore-lets-a-producer-make-its-topic.md), [restore-names-no-share-group](restore-names-no-share-group.md),
  [retired-address-admitted](retired-address-admitted.md), [retry-of-an-erased-batch-is-refused](retry-of-an-erased-batch-is-refused.md),
  [returning-coordinator-fails-commits-of-kafkajs](returning-coordinator-fails-commits-of-kafkajs.md),
  [returning-leader-hangs-up-for-ever](returning-leader-hangs-up-for-ever.md),
  [reverted-machine-keeps-a-floating-address](reverted-machine-keeps-a-floating-address.md), [revoked-fetch](revoked-fetch.md),
  [right-timestamps-are-refused](right-timestamps-are-refused.md), [rivals-both-make-way](rivals-both-make-way.md),
  [runbook-waits-for-ever](runbook-waits-for-ever.md), [searches-by-time-take-the-data-thread](searches-by-time-take-the-data-thread.md),
  [second-java-tool-is-refused-its-deletion](second-java-tool-is-refused-its-deletion.md), [seed-name-is-gone](seed-name-is-gone.md),
  [seek-cannot-make-a-share-group](seek-cannot-make-a-share-group.md), [share-group-locks-compacted-offsets](share-group-locks-compacted-offsets.md),
  [share-member-without-rights-asks-in-a-loop](share-member-without-rights-asks-in-a-loop.md), [shedding-never-begins](shedding-never-begins.md),
  [short-lines-too-large](short-lines-too-large.md), [slow-and-lossy-leader](slow-and-lossy-leader.md),
  [slow-broker-fails-readiness](slow-broker-fails-readiness.md), [slow-network-drops-followers](slow-network-drops-followers.md),
  [slow-transaction-of-kafkajs-never-commits](slow-transaction-of-kafkajs-never-commits.md), [slower-disk-carousel](slower-disk-carousel.md),
  [slower-disk-then-blackout](slower-disk-then-blackout.md), [small-mismatches-with-kafka](small-mismatches-with-kafka.md),
  [stall-of-two-seconds-demotes](stall-of-two-seconds-demotes.md), [stalled-controller-outlasts-idle-voters](stalled-controller-outlasts-idle-voters.md),
  [standby-beside-long-transactions-gets-no-backup](standby-beside-long-transactions-gets-no-backup.md), [start-blames-the-write](start-blames-the-write.md),
  [starved-controller](starved-controller.md), [sticky-librdkafka-cannot-change-protocol](sticky-librdkafka-cannot-change-protocol.md),
  [stop-outlasts-five-seconds-on-a-far-network](stop-outlasts-five-seconds-on-a-far-network.md),
  [stopped-brokers-fast-clocks-refuse-certificates](stopped-brokers-fast-clocks-refuse-certificates.md), [take-over-declined](take-over-declined.md),
  [tcp-blocked](tcp-blocked.md), [throttle-debt](throttle-debt.md), [tickles-starve](tickles-starve.md),
  [tls-alert-drops-unawaited-writes](tls-alert-drops-unawaited-writes.md),
  [topic-replicas-pins-two-replicas-to-one-rack](topic-replicas-pins-two-replicas-to-one-rack.md),
  [topic-replicas-takes-back-a-leave-to-stop](topic-replicas-takes-back-a-leave-to-stop.md),
  [transactional-offsets-are-not-compacted-for-a-day](transactional-offsets-are-not-compacted-for-a-day.md), [two-clean-stops](two-clean-stops.md),
  [two-spells-demote](two-spells-demote.md), [two-waits-add-up](two-waits-add-up.md), [udp-blocked](udp-blocked.md),
  [unopenable-segment-counts-as-full](unopenable-segment-counts-as-full.md), [upgrade-ends-anonymous-producers](upgrade-ends-anonymous-producers.md),
  [upgrade-never-run](upgrade-never-run.md), [upload-lands-behind-its-deletion](upload-lands-behind-its-deletion.md),
  [upload-outlasts-its-topic](upload-outlasts-its-topic.md), [uploading-deciders-pass-their-budget](uploading-deciders-pass-their-budget.md),
  [user-stops-restarts](user-stops-restarts.md), [voter-killed-amid-a-rewrite-is-a-suspect](voter-killed-amid-a-rewrite-is-a-suspect.md),
  [woken-broker-says-ready](woken-broker-says-ready.md), [wrong-advice](wrong-advice.md), [young-gap](young-gap.md).

## Partly fixed (43)

- **Lost data:** [send-straddles-a-gateway-that-returns](send-straddles-a-gateway-that-returns.md),
  [stock-client-repeats-a-deletion-unnoticed](stock-client-repeats-a-deletion-unnoticed.md).
- **Wrong answers:** [abandoned-commit](abandoned-commit.md), [demoted-gateway-delivers-a-record-twice](demoted-gateway-delivers-a-record-twice.md),
  [deposed-leader-tells-idle-fetches-of-no-change](deposed-leader-tells-idle-fetches-of-no-change.md),
  [keyless-kafkajs-stores-twice](keyless-kafkajs-stores-twice.md), [list-names-a-transaction-twice](list-names-a-transaction-twice.md),
  [namesakes-of-kafka-python-list-some-groups](namesakes-of-kafka-python-list-some-groups.md),
  [second-given-up-offsets-count](second-given-up-offsets-count.md), [two-histories-still-share-an-epoch](two-histories-still-share-an-epoch.md).
- **Crashes and hangs:** [full-cluster-cannot-end-a-transaction](full-cluster-cannot-end-a-transaction.md),
  [full-cluster-stays-full](full-cluster-stays-full.md), [full-restart-hides-the-tail](full-restart-hides-the-tail.md),
  [kafkajs-cannot-read-a-whole-partition-without-a-controller](kafkajs-cannot-read-a-whole-partition-without-a-controller.md),
  [leader-dies-just-after-a-blackout](leader-dies-just-after-a-blackout.md), [lost-record-strands-new-copies](lost-record-strands-new-copies.md),
  [new-leader-forgets-a-shortened-retention](new-leader-forgets-a-shortened-retention.md),
  [probe-ends-consumers-of-kafkajs](probe-ends-consumers-of-kafkajs.md), [producer-ids-run-out](producer-ids-run-out.md),
  [rebalance-stands-five-minutes](rebalance-stands-five-minutes.md), [start-is-refused-for-good](start-is-refused-for-good.md),
  [two-replicas-stop-the-charts-upgrade](two-replicas-stop-the-charts-upgrade.md).
- **Security holes:** [bounds-can-be-passed](bounds-can-be-passed.md), [forged-producers](forged-producers.md), [guessing-not-slowed](guessing-not-slowed.md),
  [many-users-stop-writes](many-users-stop-writes.md), [nobody-locks-out](nobody-locks-out.md), [old-password-after-a-crash](old-password-after-a-crash.md),
  [peer-flood-replaces-controller](peer-flood-replaces-controller.md), [shared-limits-used-up](shared-limits-used-up.md),
  [waiting-audit-lines-end-with-their-broker](waiting-audit-lines-end-with-their-broker.md).
- **Other broken promises:** [answered-deletion-bars-the-next](answered-deletion-bars-the-next.md),
  [concurrent-changes-are-refused](concurrent-changes-are-refused.md),
  [deleted-key-stays-in-a-huge-mirrored-batch](deleted-key-stays-in-a-huge-mirrored-batch.md), [flood-refuses-writes](flood-refuses-writes.md),
  [other-clients-wait](other-clients-wait.md), [proposed-without-controller](proposed-without-controller.md),
  [retry-across-a-change-of-form](retry-across-a-change-of-form.md), [search-passes-over-a-huge-mirrored-batch](search-passes-over-a-huge-mirrored-batch.md),
  [slow-crowd-stalls-a-quick-producer](slow-crowd-stalls-a-quick-producer.md), [sometimes-in-time](sometimes-in-time.md),
  [starved-failover-is-late](starved-failover-is-late.md), [unlisted-client-waits](unlisted-client-waits.md).

## Tried without success (8)

- **Lost data:** [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md),
  [position-without-an-epoch-skips-new-records](position-without-an-epoch-skips-new-records.md).
- **Wrong answers:** [garbled-upload-passes-for-a-rotten-object](garbled-upload-passes-for-a-rotten-object.md),
  [unmet-drill-passes-for-a-forgotten-past](unmet-drill-passes-for-a-forgotten-past.md).
- **Crashes and hangs:** [consumer-stands-still-after-a-whole-restart](consumer-stands-still-after-a-whole-restart.md),
  [only-the-last-broker-is-listed](only-the-last-broker-is-listed.md).
- **Other broken promises:** [coarsened-ids-refuse-newcomers](coarsened-ids-refuse-newcomers.md),
  [damage-stops-a-new-partition-of-two-copies](damage-stops-a-new-partition-of-two-copies.md).

## No fix is possible (5)

- **Other broken promises:** [anchors-outlast-a-return](anchors-outlast-a-return.md), [reboot-beside-silent-voter](reboot-beside-silent-voter.md),
  [refused-voter-cannot-stand-in](refused-voter-cannot-stand-in.md), [two-of-three-return-in-vain](two-of-three-return-in-vain.md),
  [wiped-plus-dead-stops](wiped-plus-dead-stops.md).

## There was no time for these (29)

- **Lost data:** [clone-with-its-memory-is-the-original](clone-with-its-memory-is-the-original.md),
  [last-delivery-follows-a-lost-lock](last-delivery-follows-a-lost-lock.md), [reverted-machine-stays-trusted](reverted-machine-stays-trusted.md),
  [rollback-unseen](rollback-unseen.md), [store-on-record-is-removed-all-the-same](store-on-record-is-removed-all-the-same.md),
  [unseen-damage-is-a-second-disk](unseen-damage-is-a-second-disk.md), [voters-go-back-beside-one-dead-machine](voters-go-back-beside-one-dead-machine.md).
- **Wrong answers:** [history-lost-before-version-12](history-lost-before-version-12.md).
- **Crashes and hangs:** [broker-exits-for-lost-decisions](broker-exits-for-lost-decisions.md),
  [cut-off-leader-with-a-longer-log-is-elected-again](cut-off-leader-with-a-longer-log-is-elected-again.md),
  [dead-bystander-ends-a-transactional-kafkajs](dead-bystander-ends-a-transactional-kafkajs.md), [leader-must-compact-first](leader-must-compact-first.md),
  [no-controller-unexplained](no-controller-unexplained.md), [stuck-thread-cannot-refuse](stuck-thread-cannot-refuse.md),
  [transactional-producer-hangs-behind-proxies](transactional-producer-hangs-behind-proxies.md).
- **Other broken promises:** [broken-hook-stops-brokers](broken-hook-stops-brokers.md),
  [clocks-that-were-always-behind-refuse-right-timestamps](clocks-that-were-always-behind-refuse-right-timestamps.md),
  [demoted-leader-returns-beside-a-fenced-follower](demoted-leader-returns-beside-a-fenced-follower.md),
  [frozen-rack-loses-leaders](frozen-rack-loses-leaders.md), [innocent-connections-are-closed](innocent-connections-are-closed.md),
  [kafkajs-reads-across-racks](kafkajs-reads-across-racks.md), [kafkajs-waits-for-its-idle-fetchers](kafkajs-waits-for-its-idle-fetchers.md),
  [large-batches-outlast-narrow-links](large-batches-outlast-narrow-links.md), [late-answers-pass-for-healthy](late-answers-pass-for-healthy.md),
  [newcomer-waits-behind-a-flood](newcomer-waits-behind-a-flood.md), [overload-on-far-links-stops-light-writers](overload-on-far-links-stops-light-writers.md),
  [restless-producer-of-kafka-stops-cuts](restless-producer-of-kafka-stops-cuts.md),
  [slow-journal-costs-a-follower-its-place](slow-journal-costs-a-follower-its-place.md), [stock-clients-wait-a-minute](stock-clients-wait-a-minute.md).

## No test shows these yet (19)

- **Wrong answers:** [follower-of-a-deposed-leader-keeps-a-joined-write](follower-of-a-deposed-leader-keeps-a-joined-write.md),
  [replicas-of-0-4-0-stay-wrong](replicas-of-0-4-0-stay-wrong.md).
- **Crashes and hangs:** [groups-stand-amid-dense-faults](groups-stand-amid-dense-faults.md),
  [groups-wait-long-under-repeated-faults](groups-wait-long-under-repeated-faults.md),
  [returned-rack-stays-behind-at-full-size](returned-rack-stays-behind-at-full-size.md), [starved-writes-expire](starved-writes-expire.md),
  [transactions-of-librdkafka-fail-untraced](transactions-of-librdkafka-fail-untraced.md).
- **Security holes:** [flood-sidelines-a-broker](flood-sidelines-a-broker.md).
- **Other broken promises:** [calm-cluster-is-not-calm](calm-cluster-is-not-calm.md), [controller-begins-many-timelines](controller-begins-many-timelines.md),
  [erasure-behind-a-damaged-bundle-is-late](erasure-behind-a-damaged-bundle-is-late.md), [folder-outgrows-its-records](folder-outgrows-its-records.md),
  [follower-leaves-as-its-leader-is-demoted](follower-leaves-as-its-leader-is-demoted.md),
  [four-tests-fail-on-a-starved-machine](four-tests-fail-on-a-starved-machine.md), [leader-that-two-cannot-reach-stays](leader-that-two-cannot-reach-stays.md),
  [rare-seeds-stall](rare-seeds-stall.md), [reverted-broker-without-a-vote-keeps-an-address](reverted-broker-without-a-vote-keeps-an-address.md),
  [three-cases-failed-once-on-a-busy-machine](three-cases-failed-once-on-a-busy-machine.md),
  [uncommitted-batch-stays-in-a-shared-file](uncommitted-batch-stays-in-a-shared-file.md).

## Faults of client libraries (6)

- **Wrong answers:** [concurrent-kafkajs-stores-twice](concurrent-kafkajs-stores-twice.md),
  [kafka-go-reads-markers-as-records](kafka-go-reads-markers-as-records.md), [librdkafka-rereads](librdkafka-rereads.md).
- **Crashes and hangs:** [abort-of-librdkafka-hangs-after-a-reset](abort-of-librdkafka-hangs-after-a-reset.md), [librdkafka-deadlock](librdkafka-deadlock.md),
  [transaction-after-an-abort-can-fail](transaction-after-an-abort-can-fail.md).

## Limits that no broker can lift (6)

- **Lost data:** [cluster-of-one-returns-with-its-flags](cluster-of-one-returns-with-its-flags.md),
  [unseen-rewind-passes-for-progress](unseen-rewind-passes-for-progress.md).
- **Wrong answers:** [late-end-of-kafkajs-outlasts-its-coordinator](late-end-of-kafkajs-outlasts-its-coordinator.md).
- **Crashes and hangs:** [abort-after-a-commit-ends-librdkafka](abort-after-a-commit-ends-librdkafka.md),
  [first-retry-after-an-abort-is-refused](first-retry-after-an-abort-is-refused.md).
- **Other broken promises:** [refused-write-takes-effect](refused-write-takes-effect.md).

## Not bugs (6)

- **Lost data:** [backup-of-the-last-second-passes-for-a-move](backup-of-the-last-second-passes-for-a-move.md),
  [seed-loses-an-uploaded-record-after-old-metadata](seed-loses-an-uploaded-record-after-old-metadata.md).
- **Wrong answers:** [census-disagrees](census-disagrees.md).
- **Crashes and hangs:** [spin-after-a-flood](spin-after-a-flood.md).
- **Other broken promises:** [arriving-replica-seems-to-differ](arriving-replica-seems-to-differ.md), [route-of-another-run](route-of-another-run.md).
