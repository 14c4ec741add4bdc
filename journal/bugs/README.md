# The bugs

Each has a file that tells how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A bug's kind is (A) lost data, (B) a wrong answer,
(C) a crash or hang, (D) a security hole, or (E) another broken promise. What is left of each is under [Known issues](../../docs/known-issues.md).

## Fixed (326)

- **Lost data:** [a-seed-outvotes-a-survivor](a-seed-outvotes-a-survivor.md), [abandoned-request](abandoned-request.md),
  [backup-from-when-alone](backup-from-when-alone.md), [clock-set-back-and-forth](clock-set-back-and-forth.md), [clocks-reset-apart](clocks-reset-apart.md),
  [clocks-wrong-together](clocks-wrong-together.md), [closed-file-hides-a-failed-write](closed-file-hides-a-failed-write.md),
  [closed-socket-repeats-its-acknowledgement](closed-socket-repeats-its-acknowledgement.md), [commit-to-old-topic](commit-to-old-topic.md),
  [copied-logs-pass-for-moved](copied-logs-pass-for-moved.md), [copy-of-a-tiered-topic-loses-its-retention](copy-of-a-tiered-topic-loses-its-retention.md),
  [crossed-list-changes](crossed-list-changes.md), [cut-copy-keeps-its-holes](cut-copy-keeps-its-holes.md), [cut-off-retention](cut-off-retention.md),
  [damage-destroys-the-rest](damage-destroys-the-rest.md), [damage-outlives-its-record](damage-outlives-its-record.md),
  [damaged-single-copy](damaged-single-copy.md), [deposed-controller-says-yes](deposed-controller-says-yes.md),
  [dispute-and-restart-end-doubt-of-leap](dispute-and-restart-end-doubt-of-leap.md), [drill-joins-production](drill-joins-production.md),
  [early-topic-keeps-one-copy](early-topic-keeps-one-copy.md), [election-while-widening](election-while-widening.md),
  [file-system-reports-corruption](file-system-reports-corruption.md), [force-takes-the-shorter](force-takes-the-shorter.md),
  [forgotten-fence-lets-a-request-through](forgotten-fence-lets-a-request-through.md), [given-up-change-behind-a-backlog](given-up-change-behind-a-backlog.md),
  [given-up-deletion-beside-a-held-creation](given-up-deletion-beside-a-held-creation.md), [given-up-group-deletion](given-up-group-deletion.md),
  [healthy-from-the-past](healthy-from-the-past.md), [killed-in-recovery](killed-in-recovery.md), [last-decision-goes-unseen](last-decision-goes-unseen.md),
  [last-second-cut-without-alarm](last-second-cut-without-alarm.md), [last-write-damaged](last-write-damaged.md), [late-mount](late-mount.md),
  [late-mount-hides-records](late-mount-hides-records.md), [lingering-candidate](lingering-candidate.md), [live-copy-is-not-asked](live-copy-is-not-asked.md),
  [lone-take-over](lone-take-over.md), [lone-voter-passes-damage](lone-voter-passes-damage.md), [lost-segments-unreadable](lost-segments-unreadable.md),
  [mending-destroys-the-good-copy](mending-destroys-the-good-copy.md), [metadata-goes-back](metadata-goes-back.md), [missing-journal](missing-journal.md),
  [old-replica-after-take-over](old-replica-after-take-over.md), [old-start-after-force](old-start-after-force.md),
  [old-voters-come-back](old-voters-come-back.md), [one-delete-takes-two-topics](one-delete-takes-two-topics.md),
  [one-logs-folder-for-two](one-logs-folder-for-two.md), [one-machines-clock](one-machines-clock.md),
  [other-contents-pass-for-a-retry](other-contents-pass-for-a-retry.md), [override-trusts-another-history](override-trusts-another-history.md),
  [producer-clock-deletes-early](producer-clock-deletes-early.md), [producer-id-after-take-over](producer-id-after-take-over.md),
  [read-error-while-setting-aside](read-error-while-setting-aside.md), [read-errors-for-a-moment](read-errors-for-a-moment.md),
  [recreated-topic](recreated-topic.md), [refused-bytes-expire-records](refused-bytes-expire-records.md),
  [restart-ends-doubt-of-leap-forward](restart-ends-doubt-of-leap-forward.md), [reverted-leader-cuts-the-last-writes](reverted-leader-cuts-the-last-writes.md),
  [set-aside-stops-at-damage](set-aside-stops-at-damage.md), [short-disk-forgets-it](short-disk-forgets-it.md),
  [single-copy-unmounted](single-copy-unmounted.md), [stale-compaction](stale-compaction.md), [stale-compaction-lag](stale-compaction-lag.md),
  [stale-proof-after-a-freeze](stale-proof-after-a-freeze.md), [stale-retention](stale-retention.md), [stand-in-expires-early](stand-in-expires-early.md),
  [start-drops-what-it-should-keep](start-drops-what-it-should-keep.md), [successor-forgets-the-blackout](successor-forgets-the-blackout.md),
  [survivor-is-not-asked](survivor-is-not-asked.md), [three-seeds-lose-records](three-seeds-lose-records.md), [tiers-after-disasters](tiers-after-disasters.md),
  [timestamps-stand-still](timestamps-stand-still.md), [tombstone-goes-within-the-lag](tombstone-goes-within-the-lag.md),
  [trimmed-log-is-not-heard](trimmed-log-is-not-heard.md), [twin-unseats-live-broker](twin-unseats-live-broker.md), [two-flipped-bits](two-flipped-bits.md),
  [two-histories-one-epoch](two-histories-one-epoch.md), [two-old-disks-outvote](two-old-disks-outvote.md), [undated-beside-old](undated-beside-old.md),
  [yield-to-a-blank-copy](yield-to-a-blank-copy.md), [zeroed-journal](zeroed-journal.md).
- **Wrong answers:** [bad-certificate-yet-healthy](bad-certificate-yet-healthy.md), [cancel-keeps-a-copy](cancel-keeps-a-copy.md),
  [compact-and-delete](compact-and-delete.md), [compacted-value-returns](compacted-value-returns.md),
  [compressible-backfill-refused](compressible-backfill-refused.md), [consume-skips-partitions](consume-skips-partitions.md),
  [consume-stale-end](consume-stale-end.md), [copy-lacks-a-marker-that-was-given-up](copy-lacks-a-marker-that-was-given-up.md),
  [delete-all-at-old-leader](delete-all-at-old-leader.md), [deleted-acls-misreported](deleted-acls-misreported.md),
  [deleted-records-return-after-two-overrides](deleted-records-return-after-two-overrides.md), [deleted-yet-confirmed](deleted-yet-confirmed.md),
  [deposed-leader-knows-no-epoch](deposed-leader-knows-no-epoch.md), [drained-too-soon](drained-too-soon.md),
  [empty-answer-before-the-end](empty-answer-before-the-end.md), [empty-last-batch](empty-last-batch.md), [epoch-ends-too-early](epoch-ends-too-early.md),
  [evicted-retry-stored-twice](evicted-retry-stored-twice.md), [eviction-without-evicting](eviction-without-evicting.md),
  [expired-records-return](expired-records-return.md), [false-loss-alarms](false-loss-alarms.md), [false-truncation](false-truncation.md),
  [floor-in-a-gap](floor-in-a-gap.md), [follow-from-too-early](follow-from-too-early.md), [follow-new-partition](follow-new-partition.md),
  [follower-that-leads-strands-consumers](follower-that-leads-strands-consumers.md), [force-acts-on-old-risk](force-acts-on-old-risk.md),
  [force-understates-loss](force-understates-loss.md), [given-up-record-returns](given-up-record-returns.md), [greatest-time-gone](greatest-time-gone.md),
  [group-hides-refusal](group-hides-refusal.md), [groups-vanish-while-moving](groups-vanish-while-moving.md), [hidden-topic-expels](hidden-topic-expels.md),
  [joins-another-cluster](joins-another-cluster.md), [json-mangles-bytes](json-mangles-bytes.md), [lease-outlasts-a-suspension](lease-outlasts-a-suspension.md),
  [long-key-refused](long-key-refused.md), [lost-assignment](lost-assignment.md), [moves-keep-old-records](moves-keep-old-records.md),
  [new-disk-false-alarm](new-disk-false-alarm.md), [no-such-group](no-such-group.md), [offset-of-old-topic](offset-of-old-topic.md),
  [old-disk-forgets-its-promise](old-disk-forgets-its-promise.md), [old-folder-restamped](old-folder-restamped.md),
  [overdue-write-blames-replicas](overdue-write-blames-replicas.md), [own-epoch-ends-too-late](own-epoch-ends-too-late.md),
  [pattern-then-acl](pattern-then-acl.md), [policy-change](policy-change.md), [quota-refuses-writes](quota-refuses-writes.md),
  [recreated-for-producer](recreated-for-producer.md), [removed-file-raises-alarm](removed-file-raises-alarm.md),
  [restart-forgets-damage](restart-forgets-damage.md), [restore-strands-consumers](restore-strands-consumers.md),
  [right-password-called-wrong](right-password-called-wrong.md), [seed-is-replaced](seed-is-replaced.md), [shut-out-yet-healthy](shut-out-yet-healthy.md),
  [slow-answers-stamp-early](slow-answers-stamp-early.md), [stale-delete-records](stale-delete-records.md), [stale-descriptions](stale-descriptions.md),
  [stale-leader-resets-consumer](stale-leader-resets-consumer.md), [stale-losses](stale-losses.md), [static-member-stays](static-member-stays.md),
  [status-misjudges-damage](status-misjudges-damage.md), [unawaited-write-dropped](unawaited-write-dropped.md),
  [uncertain-alarm-is-false](uncertain-alarm-is-false.md), [unreadable-batches](unreadable-batches.md), [unset-unknown-name](unset-unknown-name.md),
  [wiped-seeds-found-again](wiped-seeds-found-again.md).
- **Crashes and hangs:** [a-damaged-count-ends-a-range](a-damaged-count-ends-a-range.md), [arrival-cannot-reach-leader](arrival-cannot-reach-leader.md),
  [batch-outlasts-link](batch-outlasts-link.md), [blocked-log](blocked-log.md), [clean-stop-lists-no-brokers](clean-stop-lists-no-brokers.md),
  [colliding-producer-ids](colliding-producer-ids.md), [compaction-blocks-other-topics](compaction-blocks-other-topics.md),
  [compaction-of-large-keys](compaction-of-large-keys.md), [consume-waits-for-ever](consume-waits-for-ever.md),
  [corrupt-file-holds-scrub-and-start](corrupt-file-holds-scrub-and-start.md), [costly-start](costly-start.md),
  [damaged-full-disk-stays-down](damaged-full-disk-stays-down.md), [damaged-leader-yields-in-vain](damaged-leader-yields-in-vain.md),
  [dead-member-outlives-moves](dead-member-outlives-moves.md), [delay-finer-than-the-clock](delay-finer-than-the-clock.md),
  [deletion-on-full-disk-hangs](deletion-on-full-disk-hangs.md), [demoted-while-moving](demoted-while-moving.md),
  [deposed-leader-awaits-an-answer](deposed-leader-awaits-an-answer.md), [drain-waits-for-ever](drain-waits-for-ever.md),
  [far-admin-row-times-out](far-admin-row-times-out.md), [few-files](few-files.md), [follow-after-grow](follow-after-grow.md),
  [follow-recreated](follow-recreated.md), [full-follower-takes-the-overhang](full-follower-takes-the-overhang.md), [full-reads](full-reads.md),
  [full-then-retention](full-then-retention.md), [heartbeat-while-loading-ends-aiokafka](heartbeat-while-loading-ends-aiokafka.md),
  [hung-leader-elected-again](hung-leader-elected-again.md), [hung-voter-keeps-a-useless-leader](hung-voter-keeps-a-useless-leader.md),
  [idle-leader-stays](idle-leader-stays.md), [interface-made-anew](interface-made-anew.md), [leftovers-hide-an-object](leftovers-hide-an-object.md),
  [librdkafka-hangs-after-a-blackout](librdkafka-hangs-after-a-blackout.md), [lone-successor-never-compacts](lone-successor-never-compacts.md),
  [lone-successor-stalls-java-consumer](lone-successor-stalls-java-consumer.md), [lying-peer-panics](lying-peer-panics.md),
  [many-acls-slow-restart](many-acls-slow-restart.md), [many-batches-of-one-producer](many-batches-of-one-producer.md),
  [move-to-full-disk](move-to-full-disk.md), [moving-leader-stays](moving-leader-stays.md), [new-voter-is-not-answered](new-voter-is-not-answered.md),
  [no-start-without-room](no-start-without-room.md), [nobody-fences](nobody-fences.md), [nobody-freezes](nobody-freezes.md),
  [odd-session-hangs-broker](odd-session-hangs-broker.md), [own-name-is-loopback](own-name-is-loopback.md), [pair-swaps-addresses](pair-swaps-addresses.md),
  [pipelined-admin-refused-for-good](pipelined-admin-refused-for-good.md), [promise-displaces-follow](promise-displaces-follow.md),
  [rebuild-fills-all](rebuild-fills-all.md), [reset-handshake](reset-handshake.md), [retention-starves-compaction](retention-starves-compaction.md),
  [routers-address](routers-address.md), [skip-never-fills](skip-never-fills.md), [slow-consumer-starves](slow-consumer-starves.md),
  [stale-names](stale-names.md), [stop-during-change-of-voters](stop-during-change-of-voters.md), [sync-while-loading](sync-while-loading.md),
  [unfitting-patches-raise-no-alarm](unfitting-patches-raise-no-alarm.md), [unheard-partition-stays-taken](unheard-partition-stays-taken.md),
  [unreadable-checkpoint-copy](unreadable-checkpoint-copy.md), [unreadable-unused-block](unreadable-unused-block.md),
  [unvouched-leader-stays](unvouched-leader-stays.md).
- **Security holes:** [acl-remove-takes-both](acl-remove-takes-both.md), [admin-answers-uncharged](admin-answers-uncharged.md), [costly-chain](costly-chain.md),
  [crowd-lock-out](crowd-lock-out.md), [crowded-dashboard](crowded-dashboard.md), [deleted-onlooker](deleted-onlooker.md),
  [deleted-user-stays-in](deleted-user-stays-in.md), [free-answers](free-answers.md), [hook-sees-secrets](hook-sees-secrets.md),
  [login-outlasts-password](login-outlasts-password.md), [nobody-demotes](nobody-demotes.md), [old-password-stays](old-password-stays.md),
  [one-open-broker](one-open-broker.md), [pinned-answers](pinned-answers.md), [pinned-requests](pinned-requests.md), [plain-lock-out](plain-lock-out.md),
  [quota-evaded](quota-evaded.md), [quota-of-another](quota-of-another.md), [reader-demotes](reader-demotes.md), [revoked-admin](revoked-admin.md),
  [stranger-demotes](stranger-demotes.md).
- **Other broken promises:** [anchors-window](anchors-window.md), [blind-witness](blind-witness.md),
  [busy-controller-is-deposed](busy-controller-is-deposed.md), [busy-log-starves-scrub](busy-log-starves-scrub.md),
  [busy-partition-never-catches-up](busy-partition-never-catches-up.md), [candidate-helps-its-rival](candidate-helps-its-rival.md),
  [closed-window-resets](closed-window-resets.md), [crash-beside-silent-voter](crash-beside-silent-voter.md), [damage-not-read-again](damage-not-read-again.md),
  [damaged-copy-cannot-lead](damaged-copy-cannot-lead.md), [damaged-log-holds-shared-files](damaged-log-holds-shared-files.md),
  [dashboard-keeps-old-authority](dashboard-keeps-old-authority.md), [data-dir-list-makes-one-folder](data-dir-list-makes-one-folder.md),
  [deleted-value-never-compacted](deleted-value-never-compacted.md), [demoted-broker-holds-its-clients](demoted-broker-holds-its-clients.md),
  [demoted-leader-comes-back](demoted-leader-comes-back.md), [drained-broker-rejoins](drained-broker-rejoins.md),
  [drought-is-called-healthy](drought-is-called-healthy.md), [election-waits-twice](election-waits-twice.md), [far-zone](far-zone.md),
  [former-controller-bars-take-over](former-controller-bars-take-over.md), [franz-go-waits](franz-go-waits.md),
  [frequent-pauses-count-as-none](frequent-pauses-count-as-none.md), [frozen-machine-loses-leaders](frozen-machine-loses-leaders.md),
  [half-hung-link-passes-its-trial](half-hung-link-passes-its-trial.md), [hangs-up-without-controller](hangs-up-without-controller.md),
  [hung-voter-of-bare-majority](hung-voter-of-bare-majority.md), [idle-leader-keeps-a-dead-member](idle-leader-keeps-a-dead-member.md),
  [invalid-certificate-is-loaded](invalid-certificate-is-loaded.md), [large-packets-lost](large-packets-lost.md),
  [late-add-of-fenced-heir](late-add-of-fenced-heir.md), [lease-uses-up-the-wait-for-the-disk](lease-uses-up-the-wait-for-the-disk.md),
  [limping-leader](limping-leader.md), [locked-status-after-blackout](locked-status-after-blackout.md), [login-test-is-weaker](login-test-is-weaker.md),
  [lone-replica-hides-the-tail](lone-replica-hides-the-tail.md), [long-probation](long-probation.md),
  [long-silent-voter-cannot-stand-in](long-silent-voter-cannot-stand-in.md), [long-visits-in-a-row](long-visits-in-a-row.md),
  [mended-damage-goes-untold](mended-damage-goes-untold.md), [mended-damage-is-not-shown](mended-damage-is-not-shown.md),
  [mirrored-gap-outdates-a-copy](mirrored-gap-outdates-a-copy.md), [move-ends-below-minimum](move-ends-below-minimum.md),
  [narrow-link-is-found-late](narrow-link-is-found-late.md), [needed-follower-yet-healthy](needed-follower-yet-healthy.md),
  [needless-hang-ups](needless-hang-ups.md), [never-catches-up](never-catches-up.md), [newcomer-is-taken-for-a-copy](newcomer-is-taken-for-a-copy.md),
  [overloaded-proxy](overloaded-proxy.md), [pattern-dialect](pattern-dialect.md), [pauses-put-off-the-rebuild](pauses-put-off-the-rebuild.md),
  [pinned-id-dead-end](pinned-id-dead-end.md), [placement-leaves-a-gap](placement-leaves-a-gap.md), [promise-beyond-the-end](promise-beyond-the-end.md),
  [proxy-needs-dns](proxy-needs-dns.md), [proxy-reload](proxy-reload.md), [quick-guessing](quick-guessing.md), [rare-hiccups](rare-hiccups.md),
  [reassignment-undone](reassignment-undone.md), [removed-copy-is-only-set-aside](removed-copy-is-only-set-aside.md),
  [repeated-damage-voids-election](repeated-damage-voids-election.md), [repeated-markers-crowd-a-link](repeated-markers-crowd-a-link.md),
  [restarted-lone-leader-hides-more](restarted-lone-leader-hides-more.md), [restarts-starve-scrub](restarts-starve-scrub.md),
  [retired-address-admitted](retired-address-admitted.md), [revoked-fetch](revoked-fetch.md), [rivals-both-make-way](rivals-both-make-way.md),
  [runbook-waits-for-ever](runbook-waits-for-ever.md), [seed-name-is-gone](seed-name-is-gone.md), [shedding-never-begins](shedding-never-begins.md),
  [short-lines-too-large](short-lines-too-large.md), [slow-and-lossy-leader](slow-and-lossy-leader.md),
  [slow-broker-fails-readiness](slow-broker-fails-readiness.md), [slow-network-drops-followers](slow-network-drops-followers.md),
  [slower-disk-carousel](slower-disk-carousel.md), [slower-disk-then-blackout](slower-disk-then-blackout.md),
  [small-mismatches-with-kafka](small-mismatches-with-kafka.md), [start-blames-the-write](start-blames-the-write.md),
  [starved-controller](starved-controller.md), [take-over-declined](take-over-declined.md), [tcp-blocked](tcp-blocked.md), [throttle-debt](throttle-debt.md),
  [tickles-starve](tickles-starve.md), [two-clean-stops](two-clean-stops.md), [two-spells-demote](two-spells-demote.md),
  [two-waits-add-up](two-waits-add-up.md), [udp-blocked](udp-blocked.md), [unopenable-segment-counts-as-full](unopenable-segment-counts-as-full.md),
  [upgrade-never-run](upgrade-never-run.md), [user-stops-restarts](user-stops-restarts.md), [woken-broker-says-ready](woken-broker-says-ready.md),
  [young-gap](young-gap.md).

## Partly fixed (17)

- **Crashes and hangs:** [full-cluster-stays-full](full-cluster-stays-full.md), [full-restart-hides-the-tail](full-restart-hides-the-tail.md),
  [lost-record-strands-new-copies](lost-record-strands-new-copies.md), [slow-voters-demote-nobody](slow-voters-demote-nobody.md).
- **Security holes:** [forged-producers](forged-producers.md), [guessing-not-slowed](guessing-not-slowed.md),
  [many-users-stop-writes](many-users-stop-writes.md), [nobody-locks-out](nobody-locks-out.md),
  [peer-flood-replaces-controller](peer-flood-replaces-controller.md), [shared-limits-used-up](shared-limits-used-up.md).
- **Other broken promises:** [flood-refuses-writes](flood-refuses-writes.md), [other-clients-wait](other-clients-wait.md),
  [proposed-without-controller](proposed-without-controller.md), [rare-seeds-stall](rare-seeds-stall.md),
  [retry-across-a-change-of-form](retry-across-a-change-of-form.md), [starved-failover-is-late](starved-failover-is-late.md),
  [unlisted-client-waits](unlisted-client-waits.md).

## Tried without success (1)

- **Other broken promises:** [coarsened-ids-refuse-newcomers](coarsened-ids-refuse-newcomers.md).

## No fix is possible (5)

- **Other broken promises:** [anchors-outlast-a-return](anchors-outlast-a-return.md), [reboot-beside-silent-voter](reboot-beside-silent-voter.md),
  [refused-voter-cannot-stand-in](refused-voter-cannot-stand-in.md), [two-of-three-return-in-vain](two-of-three-return-in-vain.md),
  [wiped-plus-dead-stops](wiped-plus-dead-stops.md).

## There was no time for these (8)

- **Wrong answers:** [alarm-before-the-next-read](alarm-before-the-next-read.md).
- **Crashes and hangs:** [hung-reads-stall-a-comparison](hung-reads-stall-a-comparison.md), [no-controller-unexplained](no-controller-unexplained.md).
- **Security holes:** [bounds-can-be-passed](bounds-can-be-passed.md).
- **Other broken promises:** [broken-hook-stops-brokers](broken-hook-stops-brokers.md), [demoted-leader-keeps-it](demoted-leader-keeps-it.md),
  [erasure-misses-a-shared-file](erasure-misses-a-shared-file.md), [newcomer-waits-behind-a-flood](newcomer-waits-behind-a-flood.md).

## Limits that no broker can lift (16)

- **Lost data:** [forgotten-history-serves-leftovers](forgotten-history-serves-leftovers.md),
  [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md), [kafkajs-skips-records](kafkajs-skips-records.md),
  [lone-voter-forks](lone-voter-forks.md), [reverted-machine-stays-trusted](reverted-machine-stays-trusted.md), [rollback-unseen](rollback-unseen.md),
  [unseen-damage-is-a-second-disk](unseen-damage-is-a-second-disk.md).
- **Wrong answers:** [abandoned-commit](abandoned-commit.md), [librdkafka-rereads](librdkafka-rereads.md), [new-epoch-stores-twice](new-epoch-stores-twice.md).
- **Crashes and hangs:** [librdkafka-deadlock](librdkafka-deadlock.md), [stuck-thread-cannot-refuse](stuck-thread-cannot-refuse.md).
- **Security holes:** [cut-off-broker-keeps-acls](cut-off-broker-keeps-acls.md).
- **Other broken promises:** [refused-write-takes-effect](refused-write-takes-effect.md), [sometimes-in-time](sometimes-in-time.md),
  [stock-clients-wait-a-minute](stock-clients-wait-a-minute.md).

## Not bugs (3)

- **Wrong answers:** [census-disagrees](census-disagrees.md).
- **Crashes and hangs:** [spin-after-a-flood](spin-after-a-flood.md).
- **Other broken promises:** [route-of-another-run](route-of-another-run.md).
