# The bugs

Each has a file that tells how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A bug's kind is (A) lost data, (B) a wrong answer,
(C) a crash or hang, (D) a security hole, or (E) another broken promise. What is left of each is under [Known issues](../docs/known-issues.md).

## Fixed (295)

- **Lost data:** [abandoned-request](bug-abandoned-request.md), [backup-from-when-alone](bug-backup-from-when-alone.md),
  [clocks-reset-apart](bug-clocks-reset-apart.md), [clocks-wrong-together](bug-clocks-wrong-together.md),
  [closed-file-hides-a-failed-write](bug-closed-file-hides-a-failed-write.md),
  [closed-socket-repeats-its-acknowledgement](bug-closed-socket-repeats-its-acknowledgement.md), [commit-to-old-topic](bug-commit-to-old-topic.md),
  [crossed-list-changes](bug-crossed-list-changes.md), [cut-copy-keeps-its-holes](bug-cut-copy-keeps-its-holes.md),
  [cut-off-retention](bug-cut-off-retention.md), [damage-destroys-the-rest](bug-damage-destroys-the-rest.md),
  [damage-outlives-its-record](bug-damage-outlives-its-record.md), [damaged-single-copy](bug-damaged-single-copy.md),
  [deposed-controller-says-yes](bug-deposed-controller-says-yes.md), [dispute-and-restart-end-doubt-of-leap](bug-dispute-and-restart-end-doubt-of-leap.md),
  [drill-joins-production](bug-drill-joins-production.md), [early-topic-keeps-one-copy](bug-early-topic-keeps-one-copy.md),
  [election-while-widening](bug-election-while-widening.md), [file-system-reports-corruption](bug-file-system-reports-corruption.md),
  [force-takes-the-shorter](bug-force-takes-the-shorter.md), [given-up-change-behind-a-backlog](bug-given-up-change-behind-a-backlog.md),
  [given-up-deletion-beside-a-held-creation](bug-given-up-deletion-beside-a-held-creation.md), [given-up-group-deletion](bug-given-up-group-deletion.md),
  [healthy-from-the-past](bug-healthy-from-the-past.md), [killed-in-recovery](bug-killed-in-recovery.md),
  [last-decision-goes-unseen](bug-last-decision-goes-unseen.md), [last-second-cut-without-alarm](bug-last-second-cut-without-alarm.md),
  [last-write-damaged](bug-last-write-damaged.md), [late-mount](bug-late-mount.md), [late-mount-hides-records](bug-late-mount-hides-records.md),
  [lingering-candidate](bug-lingering-candidate.md), [live-copy-is-not-asked](bug-live-copy-is-not-asked.md), [lone-take-over](bug-lone-take-over.md),
  [lone-voter-passes-damage](bug-lone-voter-passes-damage.md), [lost-segments-unreadable](bug-lost-segments-unreadable.md),
  [mending-destroys-the-good-copy](bug-mending-destroys-the-good-copy.md), [metadata-goes-back](bug-metadata-goes-back.md),
  [missing-journal](bug-missing-journal.md), [old-replica-after-take-over](bug-old-replica-after-take-over.md),
  [old-start-after-force](bug-old-start-after-force.md), [old-voters-come-back](bug-old-voters-come-back.md),
  [one-delete-takes-two-topics](bug-one-delete-takes-two-topics.md), [one-logs-folder-for-two](bug-one-logs-folder-for-two.md),
  [one-machines-clock](bug-one-machines-clock.md), [other-contents-pass-for-a-retry](bug-other-contents-pass-for-a-retry.md),
  [override-trusts-another-history](bug-override-trusts-another-history.md), [producer-clock-deletes-early](bug-producer-clock-deletes-early.md),
  [producer-id-after-take-over](bug-producer-id-after-take-over.md), [read-error-while-setting-aside](bug-read-error-while-setting-aside.md),
  [read-errors-for-a-moment](bug-read-errors-for-a-moment.md), [recreated-topic](bug-recreated-topic.md),
  [refused-bytes-expire-records](bug-refused-bytes-expire-records.md), [restart-ends-doubt-of-leap-forward](bug-restart-ends-doubt-of-leap-forward.md),
  [set-aside-stops-at-damage](bug-set-aside-stops-at-damage.md), [short-disk-forgets-it](bug-short-disk-forgets-it.md),
  [single-copy-unmounted](bug-single-copy-unmounted.md), [stale-compaction](bug-stale-compaction.md), [stale-compaction-lag](bug-stale-compaction-lag.md),
  [stale-proof-after-a-freeze](bug-stale-proof-after-a-freeze.md), [stale-retention](bug-stale-retention.md),
  [start-drops-what-it-should-keep](bug-start-drops-what-it-should-keep.md), [successor-forgets-the-blackout](bug-successor-forgets-the-blackout.md),
  [survivor-is-not-asked](bug-survivor-is-not-asked.md), [timestamps-stand-still](bug-timestamps-stand-still.md),
  [tombstone-goes-within-the-lag](bug-tombstone-goes-within-the-lag.md), [twin-unseats-live-broker](bug-twin-unseats-live-broker.md),
  [two-flipped-bits](bug-two-flipped-bits.md), [two-histories-one-epoch](bug-two-histories-one-epoch.md), [two-old-disks-outvote](bug-two-old-disks-outvote.md),
  [undated-beside-old](bug-undated-beside-old.md), [yield-to-a-blank-copy](bug-yield-to-a-blank-copy.md), [zeroed-journal](bug-zeroed-journal.md).
- **Wrong answers:** [bad-certificate-yet-healthy](bug-bad-certificate-yet-healthy.md), [cancel-keeps-a-copy](bug-cancel-keeps-a-copy.md),
  [compact-and-delete](bug-compact-and-delete.md), [compacted-value-returns](bug-compacted-value-returns.md),
  [compressible-backfill-refused](bug-compressible-backfill-refused.md), [consume-skips-partitions](bug-consume-skips-partitions.md),
  [consume-stale-end](bug-consume-stale-end.md), [delete-all-at-old-leader](bug-delete-all-at-old-leader.md),
  [deleted-acls-misreported](bug-deleted-acls-misreported.md), [deleted-records-return-after-two-overrides](bug-deleted-records-return-after-two-overrides.md),
  [deleted-yet-confirmed](bug-deleted-yet-confirmed.md), [deposed-leader-knows-no-epoch](bug-deposed-leader-knows-no-epoch.md),
  [drained-too-soon](bug-drained-too-soon.md), [empty-answer-before-the-end](bug-empty-answer-before-the-end.md), [empty-last-batch](bug-empty-last-batch.md),
  [epoch-ends-too-early](bug-epoch-ends-too-early.md), [evicted-retry-stored-twice](bug-evicted-retry-stored-twice.md),
  [eviction-without-evicting](bug-eviction-without-evicting.md), [expired-records-return](bug-expired-records-return.md),
  [false-loss-alarms](bug-false-loss-alarms.md), [false-truncation](bug-false-truncation.md), [floor-in-a-gap](bug-floor-in-a-gap.md),
  [follow-from-too-early](bug-follow-from-too-early.md), [follow-new-partition](bug-follow-new-partition.md),
  [force-acts-on-old-risk](bug-force-acts-on-old-risk.md), [force-understates-loss](bug-force-understates-loss.md),
  [given-up-record-returns](bug-given-up-record-returns.md), [greatest-time-gone](bug-greatest-time-gone.md), [group-hides-refusal](bug-group-hides-refusal.md),
  [groups-vanish-while-moving](bug-groups-vanish-while-moving.md), [hidden-topic-expels](bug-hidden-topic-expels.md),
  [joins-another-cluster](bug-joins-another-cluster.md), [json-mangles-bytes](bug-json-mangles-bytes.md),
  [lease-outlasts-a-suspension](bug-lease-outlasts-a-suspension.md), [long-key-refused](bug-long-key-refused.md), [lost-assignment](bug-lost-assignment.md),
  [moves-keep-old-records](bug-moves-keep-old-records.md), [new-disk-false-alarm](bug-new-disk-false-alarm.md), [no-such-group](bug-no-such-group.md),
  [offset-of-old-topic](bug-offset-of-old-topic.md), [old-disk-forgets-its-promise](bug-old-disk-forgets-its-promise.md),
  [old-folder-restamped](bug-old-folder-restamped.md), [overdue-write-blames-replicas](bug-overdue-write-blames-replicas.md),
  [own-epoch-ends-too-late](bug-own-epoch-ends-too-late.md), [pattern-then-acl](bug-pattern-then-acl.md), [policy-change](bug-policy-change.md),
  [quota-refuses-writes](bug-quota-refuses-writes.md), [recreated-for-producer](bug-recreated-for-producer.md),
  [removed-file-raises-alarm](bug-removed-file-raises-alarm.md), [restart-forgets-damage](bug-restart-forgets-damage.md),
  [restore-strands-consumers](bug-restore-strands-consumers.md), [right-password-called-wrong](bug-right-password-called-wrong.md),
  [seed-is-replaced](bug-seed-is-replaced.md), [shut-out-yet-healthy](bug-shut-out-yet-healthy.md), [slow-answers-stamp-early](bug-slow-answers-stamp-early.md),
  [stale-delete-records](bug-stale-delete-records.md), [stale-descriptions](bug-stale-descriptions.md),
  [stale-leader-resets-consumer](bug-stale-leader-resets-consumer.md), [stale-losses](bug-stale-losses.md), [static-member-stays](bug-static-member-stays.md),
  [status-misjudges-damage](bug-status-misjudges-damage.md), [unawaited-write-dropped](bug-unawaited-write-dropped.md),
  [unreadable-batches](bug-unreadable-batches.md), [unset-unknown-name](bug-unset-unknown-name.md), [wiped-seeds-found-again](bug-wiped-seeds-found-again.md).
- **Crashes and hangs:** [arrival-cannot-reach-leader](bug-arrival-cannot-reach-leader.md), [batch-outlasts-link](bug-batch-outlasts-link.md),
  [blocked-log](bug-blocked-log.md), [clean-stop-lists-no-brokers](bug-clean-stop-lists-no-brokers.md), [colliding-producer-ids](bug-colliding-producer-ids.md),
  [compaction-blocks-other-topics](bug-compaction-blocks-other-topics.md), [compaction-of-large-keys](bug-compaction-of-large-keys.md),
  [consume-waits-for-ever](bug-consume-waits-for-ever.md), [corrupt-file-holds-scrub-and-start](bug-corrupt-file-holds-scrub-and-start.md),
  [costly-start](bug-costly-start.md), [damaged-full-disk-stays-down](bug-damaged-full-disk-stays-down.md),
  [damaged-leader-yields-in-vain](bug-damaged-leader-yields-in-vain.md), [dead-member-outlives-moves](bug-dead-member-outlives-moves.md),
  [delay-finer-than-the-clock](bug-delay-finer-than-the-clock.md), [deletion-on-full-disk-hangs](bug-deletion-on-full-disk-hangs.md),
  [demoted-while-moving](bug-demoted-while-moving.md), [deposed-leader-awaits-an-answer](bug-deposed-leader-awaits-an-answer.md),
  [drain-waits-for-ever](bug-drain-waits-for-ever.md), [far-admin-row-times-out](bug-far-admin-row-times-out.md), [few-files](bug-few-files.md),
  [follow-after-grow](bug-follow-after-grow.md), [follow-recreated](bug-follow-recreated.md), [full-reads](bug-full-reads.md),
  [full-then-retention](bug-full-then-retention.md), [heartbeat-while-loading-ends-aiokafka](bug-heartbeat-while-loading-ends-aiokafka.md),
  [hung-leader-elected-again](bug-hung-leader-elected-again.md), [idle-leader-stays](bug-idle-leader-stays.md),
  [interface-made-anew](bug-interface-made-anew.md), [lone-successor-never-compacts](bug-lone-successor-never-compacts.md),
  [lone-successor-stalls-java-consumer](bug-lone-successor-stalls-java-consumer.md), [lying-peer-panics](bug-lying-peer-panics.md),
  [many-acls-slow-restart](bug-many-acls-slow-restart.md), [many-batches-of-one-producer](bug-many-batches-of-one-producer.md),
  [move-to-full-disk](bug-move-to-full-disk.md), [moving-leader-stays](bug-moving-leader-stays.md),
  [new-voter-is-not-answered](bug-new-voter-is-not-answered.md), [no-start-without-room](bug-no-start-without-room.md), [nobody-fences](bug-nobody-fences.md),
  [nobody-freezes](bug-nobody-freezes.md), [odd-session-hangs-broker](bug-odd-session-hangs-broker.md), [own-name-is-loopback](bug-own-name-is-loopback.md),
  [pair-swaps-addresses](bug-pair-swaps-addresses.md), [pipelined-admin-refused-for-good](bug-pipelined-admin-refused-for-good.md),
  [promise-displaces-follow](bug-promise-displaces-follow.md), [rebuild-fills-all](bug-rebuild-fills-all.md), [reset-handshake](bug-reset-handshake.md),
  [retention-starves-compaction](bug-retention-starves-compaction.md), [routers-address](bug-routers-address.md), [skip-never-fills](bug-skip-never-fills.md),
  [slow-consumer-starves](bug-slow-consumer-starves.md), [stale-names](bug-stale-names.md), [stop-during-change-of-voters](bug-stop-during-change-of-voters.md),
  [sync-while-loading](bug-sync-while-loading.md), [unfitting-patches-raise-no-alarm](bug-unfitting-patches-raise-no-alarm.md),
  [unheard-partition-stays-taken](bug-unheard-partition-stays-taken.md), [unreadable-checkpoint-copy](bug-unreadable-checkpoint-copy.md),
  [unreadable-unused-block](bug-unreadable-unused-block.md), [unvouched-leader-stays](bug-unvouched-leader-stays.md).
- **Security holes:** [acl-remove-takes-both](bug-acl-remove-takes-both.md), [admin-answers-uncharged](bug-admin-answers-uncharged.md),
  [costly-chain](bug-costly-chain.md), [crowd-lock-out](bug-crowd-lock-out.md), [crowded-dashboard](bug-crowded-dashboard.md),
  [deleted-onlooker](bug-deleted-onlooker.md), [deleted-user-stays-in](bug-deleted-user-stays-in.md), [free-answers](bug-free-answers.md),
  [hook-sees-secrets](bug-hook-sees-secrets.md), [login-outlasts-password](bug-login-outlasts-password.md), [nobody-demotes](bug-nobody-demotes.md),
  [old-password-stays](bug-old-password-stays.md), [one-open-broker](bug-one-open-broker.md), [pinned-answers](bug-pinned-answers.md),
  [pinned-requests](bug-pinned-requests.md), [plain-lock-out](bug-plain-lock-out.md), [quota-evaded](bug-quota-evaded.md),
  [quota-of-another](bug-quota-of-another.md), [reader-demotes](bug-reader-demotes.md), [revoked-admin](bug-revoked-admin.md),
  [stranger-demotes](bug-stranger-demotes.md).
- **Other broken promises:** [anchors-window](bug-anchors-window.md), [blind-witness](bug-blind-witness.md),
  [busy-controller-is-deposed](bug-busy-controller-is-deposed.md), [busy-log-starves-scrub](bug-busy-log-starves-scrub.md),
  [busy-partition-never-catches-up](bug-busy-partition-never-catches-up.md), [candidate-helps-its-rival](bug-candidate-helps-its-rival.md),
  [closed-window-resets](bug-closed-window-resets.md), [crash-beside-silent-voter](bug-crash-beside-silent-voter.md),
  [damage-not-read-again](bug-damage-not-read-again.md), [damaged-copy-cannot-lead](bug-damaged-copy-cannot-lead.md),
  [damaged-log-holds-shared-files](bug-damaged-log-holds-shared-files.md), [dashboard-keeps-old-authority](bug-dashboard-keeps-old-authority.md),
  [data-dir-list-makes-one-folder](bug-data-dir-list-makes-one-folder.md), [deleted-value-never-compacted](bug-deleted-value-never-compacted.md),
  [demoted-leader-comes-back](bug-demoted-leader-comes-back.md), [drained-broker-rejoins](bug-drained-broker-rejoins.md),
  [drought-is-called-healthy](bug-drought-is-called-healthy.md), [election-waits-twice](bug-election-waits-twice.md), [far-zone](bug-far-zone.md),
  [former-controller-bars-take-over](bug-former-controller-bars-take-over.md), [franz-go-waits](bug-franz-go-waits.md),
  [frozen-machine-loses-leaders](bug-frozen-machine-loses-leaders.md), [half-hung-link-passes-its-trial](bug-half-hung-link-passes-its-trial.md),
  [hangs-up-without-controller](bug-hangs-up-without-controller.md), [hung-voter-of-bare-majority](bug-hung-voter-of-bare-majority.md),
  [invalid-certificate-is-loaded](bug-invalid-certificate-is-loaded.md), [large-packets-lost](bug-large-packets-lost.md),
  [late-add-of-fenced-heir](bug-late-add-of-fenced-heir.md), [lease-uses-up-the-wait-for-the-disk](bug-lease-uses-up-the-wait-for-the-disk.md),
  [limping-leader](bug-limping-leader.md), [login-test-is-weaker](bug-login-test-is-weaker.md),
  [lone-replica-hides-the-tail](bug-lone-replica-hides-the-tail.md), [long-probation](bug-long-probation.md),
  [long-silent-voter-cannot-stand-in](bug-long-silent-voter-cannot-stand-in.md), [long-visits-in-a-row](bug-long-visits-in-a-row.md),
  [mended-damage-goes-untold](bug-mended-damage-goes-untold.md), [mended-damage-is-not-shown](bug-mended-damage-is-not-shown.md),
  [move-ends-below-minimum](bug-move-ends-below-minimum.md), [needed-follower-yet-healthy](bug-needed-follower-yet-healthy.md),
  [never-catches-up](bug-never-catches-up.md), [newcomer-is-taken-for-a-copy](bug-newcomer-is-taken-for-a-copy.md), [pattern-dialect](bug-pattern-dialect.md),
  [pauses-put-off-the-rebuild](bug-pauses-put-off-the-rebuild.md), [pinned-id-dead-end](bug-pinned-id-dead-end.md),
  [promise-beyond-the-end](bug-promise-beyond-the-end.md), [proxy-needs-dns](bug-proxy-needs-dns.md), [proxy-reload](bug-proxy-reload.md),
  [quick-guessing](bug-quick-guessing.md), [rare-hiccups](bug-rare-hiccups.md), [reassignment-undone](bug-reassignment-undone.md),
  [removed-copy-is-only-set-aside](bug-removed-copy-is-only-set-aside.md), [repeated-damage-voids-election](bug-repeated-damage-voids-election.md),
  [restarted-lone-leader-hides-more](bug-restarted-lone-leader-hides-more.md), [restarts-starve-scrub](bug-restarts-starve-scrub.md),
  [retired-address-admitted](bug-retired-address-admitted.md), [revoked-fetch](bug-revoked-fetch.md), [rivals-both-make-way](bug-rivals-both-make-way.md),
  [runbook-waits-for-ever](bug-runbook-waits-for-ever.md), [seed-name-is-gone](bug-seed-name-is-gone.md), [shedding-never-begins](bug-shedding-never-begins.md),
  [short-lines-too-large](bug-short-lines-too-large.md), [slow-network-drops-followers](bug-slow-network-drops-followers.md),
  [slower-disk-carousel](bug-slower-disk-carousel.md), [slower-disk-then-blackout](bug-slower-disk-then-blackout.md),
  [small-mismatches-with-kafka](bug-small-mismatches-with-kafka.md), [start-blames-the-write](bug-start-blames-the-write.md),
  [starved-controller](bug-starved-controller.md), [take-over-declined](bug-take-over-declined.md), [tcp-blocked](bug-tcp-blocked.md),
  [throttle-debt](bug-throttle-debt.md), [tickles-starve](bug-tickles-starve.md), [two-clean-stops](bug-two-clean-stops.md),
  [two-waits-add-up](bug-two-waits-add-up.md), [udp-blocked](bug-udp-blocked.md), [unopenable-segment-counts-as-full](bug-unopenable-segment-counts-as-full.md),
  [upgrade-never-run](bug-upgrade-never-run.md), [user-stops-restarts](bug-user-stops-restarts.md), [woken-broker-says-ready](bug-woken-broker-says-ready.md),
  [young-gap](bug-young-gap.md).

## Partly fixed (21)

- **Crashes and hangs:** [full-cluster-stays-full](bug-full-cluster-stays-full.md), [full-restart-hides-the-tail](bug-full-restart-hides-the-tail.md),
  [lost-record-strands-new-copies](bug-lost-record-strands-new-copies.md), [slow-voters-demote-nobody](bug-slow-voters-demote-nobody.md),
  [stuck-thread-cannot-refuse](bug-stuck-thread-cannot-refuse.md).
- **Security holes:** [forged-producers](bug-forged-producers.md), [guessing-not-slowed](bug-guessing-not-slowed.md),
  [many-users-stop-writes](bug-many-users-stop-writes.md), [nobody-locks-out](bug-nobody-locks-out.md),
  [peer-flood-replaces-controller](bug-peer-flood-replaces-controller.md), [shared-limits-used-up](bug-shared-limits-used-up.md).
- **Other broken promises:** [flood-refuses-writes](bug-flood-refuses-writes.md), [placement-leaves-a-gap](bug-placement-leaves-a-gap.md),
  [proposed-without-controller](bug-proposed-without-controller.md), [rare-seeds-stall](bug-rare-seeds-stall.md),
  [retry-across-a-change-of-form](bug-retry-across-a-change-of-form.md), [slow-and-lossy-leader](bug-slow-and-lossy-leader.md),
  [slow-broker-fails-readiness](bug-slow-broker-fails-readiness.md), [sometimes-in-time](bug-sometimes-in-time.md),
  [starved-failover-is-late](bug-starved-failover-is-late.md), [unlisted-client-waits](bug-unlisted-client-waits.md).

## Tried without success (2)

- **Crashes and hangs:** [librdkafka-deadlock](bug-librdkafka-deadlock.md).
- **Other broken promises:** [coarsened-ids-refuse-newcomers](bug-coarsened-ids-refuse-newcomers.md).

## No fix is possible (8)

- **Security holes:** [cut-off-broker-keeps-acls](bug-cut-off-broker-keeps-acls.md).
- **Other broken promises:** [anchors-outlast-a-return](bug-anchors-outlast-a-return.md), [reboot-beside-silent-voter](bug-reboot-beside-silent-voter.md),
  [refused-voter-cannot-stand-in](bug-refused-voter-cannot-stand-in.md), [refused-write-takes-effect](bug-refused-write-takes-effect.md),
  [stock-clients-wait-a-minute](bug-stock-clients-wait-a-minute.md), [two-of-three-return-in-vain](bug-two-of-three-return-in-vain.md),
  [wiped-plus-dead-stops](bug-wiped-plus-dead-stops.md).

## There was no time for these (12)

- **Lost data:** [reverted-leader-cuts-the-last-writes](bug-reverted-leader-cuts-the-last-writes.md),
  [three-seeds-lose-records](bug-three-seeds-lose-records.md).
- **Wrong answers:** [uncertain-alarm-is-false](bug-uncertain-alarm-is-false.md).
- **Crashes and hangs:** [full-follower-takes-the-overhang](bug-full-follower-takes-the-overhang.md),
  [no-controller-unexplained](bug-no-controller-unexplained.md).
- **Security holes:** [bounds-can-be-passed](bug-bounds-can-be-passed.md).
- **Other broken promises:** [broken-hook-stops-brokers](bug-broken-hook-stops-brokers.md), [demoted-leader-keeps-it](bug-demoted-leader-keeps-it.md),
  [locked-status-after-blackout](bug-locked-status-after-blackout.md), [narrow-link-is-found-late](bug-narrow-link-is-found-late.md),
  [newcomer-waits-behind-a-flood](bug-newcomer-waits-behind-a-flood.md), [other-clients-wait](bug-other-clients-wait.md).

## Limits that no broker can lift (9)

- **Lost data:** [given-up-change-undoes-a-later-one](bug-given-up-change-undoes-a-later-one.md), [kafkajs-skips-records](bug-kafkajs-skips-records.md),
  [lone-voter-forks](bug-lone-voter-forks.md), [reverted-machine-stays-trusted](bug-reverted-machine-stays-trusted.md),
  [rollback-unseen](bug-rollback-unseen.md), [unseen-damage-is-a-second-disk](bug-unseen-damage-is-a-second-disk.md).
- **Wrong answers:** [abandoned-commit](bug-abandoned-commit.md), [librdkafka-rereads](bug-librdkafka-rereads.md),
  [new-epoch-stores-twice](bug-new-epoch-stores-twice.md).

## Not bugs (3)

- **Wrong answers:** [census-disagrees](bug-census-disagrees.md).
- **Crashes and hangs:** [spin-after-a-flood](bug-spin-after-a-flood.md).
- **Other broken promises:** [route-of-another-run](bug-route-of-another-run.md).
