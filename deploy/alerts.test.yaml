# promtool test rules deploy/alerts.test.yaml
evaluation_interval: 1m
rule_files: [alerts.yaml]
tests:
  - name: a cut-off broker's old news is not taken for the cluster's
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x10 }
      - { series: 'shoal_has_controller{job="shoal",instance="b"}', values: 0+0x10 }
      - { series: 'shoal_cluster_partitions_offline{job="shoal",instance="a"}', values: 0+0x4 7x5 }
      - { series: 'shoal_cluster_partitions_offline{job="shoal",instance="b"}', values: 99x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ShoalPartitionsOffline }
      - { eval_time: 4m, alertname: ShoalNoController }
      - eval_time: 4m
        alertname: ShoalBrokerCutOff
        exp_alerts:
          - exp_labels: { job: shoal, instance: b, severity: warning }
            exp_annotations: { summary: "b reaches no controller, though other brokers do." }
      - eval_time: 7m
        alertname: ShoalPartitionsOffline
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "7 partitions have no leader, and can be neither written nor read." }

  - name: a wait for an absent broker is told even without a controller, and ends with the controller's word
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 0+0x4 1x5 }
      - { series: 'shoal_has_controller{job="shoal",instance="b"}', values: 0+0x10 }
      - { series: 'shoal_cluster_brokers_awaited{job="shoal",instance="a"}', values: 1x4 0+0x5 }
      - { series: 'shoal_cluster_brokers_awaited{job="shoal",instance="b"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 3m
        alertname: ShoalWaitsForBroker
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations:
              summary: "Restarted brokers wait for an absent one. Bring it back, or run the `shoal gone` that `shoal status` names."
      - { eval_time: 8m, alertname: ShoalWaitsForBroker }

  - name: a useless broker is noticed, whether or not it could be demoted
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x10 }
      - { series: 'shoal_registered{job="shoal",instance="a"}', values: 1x10 }
      - { series: 'shoal_stalled_seconds{job="shoal",instance="a"}', values: 0+60x10 }
      - { series: 'shoal_cluster_brokers{job="shoal",instance="a",state="demoted"}', values: 0+0x4 1x5 }
    alert_rule_test:
      - { eval_time: 3m, alertname: ShoalBrokerDemoted }
      - eval_time: 3m
        alertname: ShoalBrokerStalled
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "Work on a has been late for 3m 0s." }
      - eval_time: 7m
        alertname: ShoalBrokerDemoted
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "1 brokers are up, but too slow to be given work." }

  - name: a broker that keeps lagging is named, and one that lagged once is not
    interval: 1m
    input_series:
      - { series: 'shoal_lag_seconds{job="shoal",instance="a"}', values: 0.1x15 }
      - { series: 'shoal_lag_seconds{job="shoal",instance="b"}', values: 0.1 0x14 }
    alert_rule_test:
      - eval_time: 11m
        alertname: ShoalBrokerSlow
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "a keeps answering later than its peers." }

  - name: a spent budget is told of at once
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x4 }
      - { series: 'shoal_cluster_reactions_paused{job="shoal",instance="a"}', values: 0 0 1 1 1 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShoalReactionsPaused }
      - eval_time: 3m
        alertname: ShoalReactionsPaused
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "The budget for reactions to slowness and uneven load is spent." }

  - name: a cluster that vanishes is noticed, and other jobs are not
    interval: 1m
    input_series:
      - { series: 'up{job="shoal",instance="a"}', values: 1x2 0+0x20 }
      - { series: 'shoal_build_info{job="shoal",instance="a"}', values: 1x2 stale }
      - { series: 'up{job="other",instance="z"}', values: 0+0x23 }
    alert_rule_test:
      - eval_time: 20m
        alertname: ShoalNotScraped
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "No broker answers Prometheus, so no other alert can fire." }

  - name: so is one whose brokers all leave the discovery, but not one that keeps a broker
    interval: 1m
    input_series:
      - { series: 'up{job="shoal",instance="a"}', values: 1x2 stale }
      - { series: 'shoal_build_info{job="shoal",instance="a"}', values: 1x2 stale }
      - { series: 'up{job="well",instance="b"}', values: 1x2 0+0x20 }
      - { series: 'up{job="well",instance="c"}', values: 1x23 }
      - { series: 'shoal_build_info{job="well",instance="c"}', values: 1x23 }
    alert_rule_test:
      - eval_time: 20m
        alertname: ShoalNotScraped
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "No broker answers Prometheus, so no other alert can fire." }

  - name: a loss is told at once, and until it is acknowledged
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x10 }
      - { series: 'shoal_cluster_losses{job="shoal",instance="a"}', values: 0 2x4 0x4 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ShoalRecordsLost
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "Acknowledged records are gone or may be. `shoal losses` lists the 2 open alarms." }
      - { eval_time: 8m, alertname: ShoalRecordsLost }

  - name: a bad object is told at once, and a store that fails only if that lasts
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x10 }
      - { series: 'shoal_cluster_bad_objects{job="shoal",instance="a"}', values: 0 2x9 }
      - { series: 'shoal_cluster_object_store_failing{job="shoal",instance="a"}', values: 0 3x9 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ShoalBadObject
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "Old records cannot be read: `shoal status` names 2 missing or corrupt objects." }
      - { eval_time: 4m, alertname: ShoalObjectStoreFailing }
      - eval_time: 8m
        alertname: ShoalObjectStoreFailing
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "3 brokers cannot use the object store. Writes go on until their disks are full." }

  - name: objects that wait for a claim are told at once
    interval: 1m
    input_series:
      - { series: 'shoal_object_deletions_waiting{job="shoal",instance="a"}', values: 0 1x9 }
    alert_rule_test:
      - { eval_time: 0m, alertname: ShoalStoreUnclaimed }
      - eval_time: 1m
        alertname: ShoalStoreUnclaimed
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "Deleted records stay in the object store. Run `shoal store claim` before the erasure deadline." }

  - name: a lasting lack of room to lose a broker is told
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x20 }
      - { series: 'shoal_cluster_brokers_irreplaceable{job="shoal",instance="a"}', values: 0+0x4 4x15 }
    alert_rule_test:
      - { eval_time: 12m, alertname: ShoalNoRoomToRebuild }
      - eval_time: 16m
        alertname: ShoalNoRoomToRebuild
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "The copies of 4 brokers could not be rebuilt, since the other disks have no room for them." }

  - name: full disks and a lasting flood of producers are told
    interval: 1m
    input_series:
      - { series: 'shoal_has_controller{job="shoal",instance="a"}', values: 1x30 }
      - { series: 'shoal_cluster_partitions_out_of_space{job="shoal",instance="a"}', values: 0+0x4 12x25 }
      - { series: 'shoal_evicted_producers_total{job="shoal",instance="a"}', values: 0+1000x30 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ShoalPartitionsOutOfSpace }
      - eval_time: 7m
        alertname: ShoalPartitionsOutOfSpace
        exp_alerts:
          - exp_labels: { job: shoal, severity: critical }
            exp_annotations: { summary: "12 partitions refuse writes until a topic is deleted, retention is shortened or the disks grow." }
      - eval_time: 20m
        alertname: ShoalProducersEvicted
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "a has more producers than it can remember, so a late retry may fail." }

  - name: lasting overload is told, and a burst is not
    interval: 1m
    input_series:
      - { series: 'shoal_shedding{job="shoal",instance="a"}', values: 1x15 }
      - { series: 'shoal_shedding{job="shoal",instance="b"}', values: 0x5 1 0x9 }
    alert_rule_test:
      - eval_time: 10m
        alertname: ShoalShedding
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "a cannot take every write, and holds its heaviest producers back." }

  - name: a single refusal after an eviction is told, and then forgotten
    interval: 1m
    input_series:
      - { series: 'shoal_refused_after_eviction_total{job="shoal",instance="a"}', values: 0x3 1x10 }
    alert_rule_test:
      - { eval_time: 3m, alertname: ShoalProducersRefused }
      - eval_time: 5m
        alertname: ShoalProducersRefused
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "a has refused writes after evicting producers, whose senders cannot know whether they were stored." }
      - { eval_time: 12m, alertname: ShoalProducersRefused }

  - name: a clock that is behind is named, and one that is nearly right is not
    interval: 1m
    input_series:
      - { series: 'shoal_clock_ahead_seconds{job="shoal",instance="a"}', values: -7200+0x10 }
      - { series: 'shoal_clock_ahead_seconds{job="shoal",instance="b"}', values: 1x10 }
      - { series: 'shoal_has_controller{job="shoal",instance="b"}', values: 1x10 }
      - { series: 'shoal_cluster_clocks_disputed{job="shoal",instance="b"}', values: 0+0x4 2x5 }
    alert_rule_test:
      - eval_time: 4m
        alertname: ShoalClockWrong
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "The clock of a is off by 2h 0m 0s." }
      - { eval_time: 4m, alertname: ShoalClocksDisputed }
      - eval_time: 9m
        alertname: ShoalClocksDisputed
        exp_alerts:
          - exp_labels: { job: shoal, severity: warning }
            exp_annotations: { summary: "No majority of the voters' clocks agree on the date, so timestamps may be wrong." }

  - name: a hook that fails is named until it has worked for a while
    interval: 1m
    input_series:
      - { series: 'shoal_floating_ip_failures_total{job="shoal",instance="a"}', values: 0x2 3x10 }
      - { series: 'shoal_floating_ip_failures_total{job="shoal",instance="b"}', values: 0x13 }
    alert_rule_test:
      - eval_time: 4m
        alertname: ShoalFloatingIpFailing
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "a has failed to add or remove a floating address, so clients may wait out their time-outs." }
      - { eval_time: 12m, alertname: ShoalFloatingIpFailing }

  - name: only a certificate in its last week is named
    interval: 1m
    input_series:
      - { series: 'shoal_certificate_expiry_timestamp_seconds{job="shoal",instance="a"}', values: 86460x2 }
      - { series: 'shoal_certificate_expiry_timestamp_seconds{job="shoal",instance="b"}', values: 864000x2 }
      - { series: 'shoal_certificate_expiry_timestamp_seconds{job="shoal",instance="c"}', values: 0x2 }
    alert_rule_test:
      - eval_time: 1m
        alertname: ShoalCertificateExpiring
        exp_alerts:
          - exp_labels: { job: shoal, instance: a, severity: warning }
            exp_annotations: { summary: "The certificate of a expires in 1d 0h 0m 0s." }

  - name: only groups that are stuck or falling behind are named, also if their coordinator moves
    interval: 1m
    input_series:
      - { series: 'shoal_group_lag_records{job="shoal",instance="a",group="stuck",topic="t"}', values: 0+10x20 stale }
      - { series: 'shoal_group_lag_records{job="shoal",instance="b",group="stuck",topic="t"}', values: _x21 210+10x40 }
      - { series: 'shoal_group_committed_offsets{job="shoal",instance="a",group="stuck",topic="t"}', values: 7x60 }
      - { series: 'shoal_group_members{job="shoal",instance="a",group="stuck",topic="t"}', values: 2x60 }
      - { series: 'shoal_group_lag_records{job="shoal",instance="a",group="idle",topic="t"}', values: 3x60 }
      - { series: 'shoal_group_committed_offsets{job="shoal",instance="a",group="idle",topic="t"}', values: 7x60 }
      - { series: 'shoal_group_members{job="shoal",instance="a",group="idle",topic="t"}', values: 2x60 }
      - { series: 'shoal_group_lag_records{job="shoal",instance="a",group="slow",topic="t"}', values: 20000+100x60 }
      - { series: 'shoal_group_committed_offsets{job="shoal",instance="a",group="slow",topic="t"}', values: 0+50x60 }
      - { series: 'shoal_group_members{job="shoal",instance="a",group="slow",topic="t"}', values: 2x60 }
      - { series: 'shoal_group_lag_records{job="shoal",instance="a",group="recovering",topic="t"}', values: 90000-100x60 }
    alert_rule_test:
      - eval_time: 25m
        alertname: ShoalGroupStuck
        exp_alerts:
          - exp_labels: { job: shoal, group: stuck, topic: t, severity: warning }
            exp_annotations: { summary: "Group stuck has members, but commits nothing in t, which grows." }
      - eval_time: 40m
        alertname: ShoalGroupFallingBehind
        exp_alerts:
          - exp_labels: { job: shoal, group: slow, topic: t, severity: warning }
            exp_annotations: { summary: "Group slow is 24k records behind in t, and that grows." }

  - name: only an upgrade of brokers that stands still is named
    interval: 1m
    input_series:
      - { series: 'shoal_build_info{job="a",namespace="n",pod="stuck-0"}', values: 1x60 }
      - { series: 'kube_statefulset_replicas{namespace="n",statefulset="stuck"}', values: 3x60 }
      - { series: 'kube_statefulset_status_replicas_updated{namespace="n",statefulset="stuck"}', values: 0x60 }
      - { series: 'shoal_build_info{job="b",namespace="n",pod="slow-0"}', values: 1x60 }
      - { series: 'kube_statefulset_replicas{namespace="n",statefulset="slow"}', values: 3x60 }
      - { series: 'kube_statefulset_status_replicas_updated{namespace="n",statefulset="slow"}', values: 0x19 1x19 2x19 }
      - { series: 'kube_statefulset_replicas{namespace="n",statefulset="foreign"}', values: 3x60 }
      - { series: 'kube_statefulset_status_replicas_updated{namespace="n",statefulset="foreign"}', values: 0x60 }
    alert_rule_test:
      - eval_time: 55m
        alertname: ShoalUpgradeWaits
        exp_alerts:
          - exp_labels: { namespace: n, statefulset: stuck, severity: warning }
            exp_annotations: { summary: "The upgrade of stuck waits, with 3 pods left. Their annotation shoal/why-not says why." }
