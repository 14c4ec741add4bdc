# Prometheus alert rules. Give each cluster a scrape job of its own. docs/guides/monitoring.md says what to do about each.
#
# Figures about the whole cluster count only from brokers that have a controller: what the others know is old.
groups:
  - name: shoal
    rules:
      - alert: ShoalPartitionsOffline
        expr: max by (job) (shoal_cluster_partitions_offline and on (job, instance) shoal_has_controller == 1) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have no leader, and can be neither written nor read."

      - alert: ShoalWaitsForBroker
        # A broker that is only cut off may have old news, so it counts only if none has a controller.
        expr: >-
          (max by (job) (shoal_cluster_brokers_awaited and on (job, instance) shoal_has_controller == 1)
          or max by (job) (shoal_cluster_brokers_awaited)) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Restarted brokers wait for an absent one. Bring it back, or run the `shoal gone` that `shoal status` names."

      - alert: ShoalPartitionsReadOnly
        expr: max by (job) (shoal_cluster_partitions_read_only and on (job, instance) shoal_has_controller == 1) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have too few copies in sync, or with disk space, to take writes."

      - alert: ShoalPartitionsOutOfSpace
        expr: max by (job) (shoal_cluster_partitions_out_of_space and on (job, instance) shoal_has_controller == 1) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions refuse writes until a topic is deleted, retention is shortened or the disks grow."

      - alert: ShoalRecordsLost
        expr: max by (job) (shoal_cluster_losses and on (job, instance) shoal_has_controller == 1) > 0
        labels: { severity: critical }
        annotations:
          summary: "Acknowledged records are gone or may be. `shoal losses` lists the {{ $value }} open alarms."

      - alert: ShoalBadObject
        expr: max by (job) (shoal_cluster_bad_objects and on (job, instance) shoal_has_controller == 1) > 0
        labels: { severity: critical }
        annotations:
          summary: "Old records cannot be read: `shoal status` names {{ $value }} missing or corrupt objects."

      - alert: ShoalObjectStoreFailing
        expr: max by (job) (shoal_cluster_object_store_failing and on (job, instance) shoal_has_controller == 1) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} brokers cannot use the object store. Writes go on until their disks are full."

      - alert: ShoalStoreUnclaimed
        expr: max by (job) (shoal_object_deletions_waiting) > 0
        labels: { severity: warning }
        annotations:
          summary: "Deleted records stay in the object store. Run `shoal store claim` before the erasure deadline."

      - alert: ShoalNoController
        expr: max by (job) (shoal_has_controller) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No broker reaches a controller, so failures are not being repaired."

      - alert: ShoalBrokerCutOff
        expr: shoal_has_controller == 0 and on (job) max by (job) (shoal_has_controller) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches no controller, though other brokers do."

      - alert: ShoalBrokerDown
        expr: max by (job) (sum by (job, instance) (shoal_cluster_brokers{state=~"dead|stopped"}) and on (job, instance) shoal_has_controller == 1) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} brokers are down."

      - alert: ShoalBrokerDemoted
        expr: max by (job) (shoal_cluster_brokers{state="demoted"} and on (job, instance) shoal_has_controller == 1) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} brokers are up, but too slow to be given work."

      - alert: ShoalBrokerSlow
        expr: max_over_time(shoal_lag_seconds[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps answering later than its peers."

      - alert: ShoalReactionsPaused
        expr: max by (job) (shoal_cluster_reactions_paused and on (job, instance) shoal_has_controller == 1) > 0
        labels: { severity: warning }
        annotations:
          summary: "The budget for reactions to slowness and uneven load is spent."

      - alert: ShoalPartitionsShort
        expr: max by (job) (shoal_cluster_partitions_short and on (job, instance) shoal_has_controller == 1) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions have been short of a copy for a long time."

      - alert: ShoalDiskFull
        expr: max by (job) (shoal_cluster_brokers{state="full"} and on (job, instance) shoal_has_controller == 1) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} brokers have run out of disk space."

      - alert: ShoalNoRoomToRebuild
        expr: max by (job) (shoal_cluster_brokers_irreplaceable and on (job, instance) shoal_has_controller == 1) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The copies of {{ $value }} brokers could not be rebuilt, since the other disks have no room for them."

      - alert: ShoalDiskFilling
        expr: shoal_disk_available_bytes / shoal_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The data disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left."

      - alert: ShoalBrokerStalled
        expr: shoal_stalled_seconds > 1 and shoal_registered == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Work on {{ $labels.instance }} has been late for {{ $value | humanizeDuration }}."

      - alert: ShoalProducersEvicted
        expr: increase(shoal_evicted_producers_total[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has more producers than it can remember, so a late retry may fail."

      - alert: ShoalShedding
        expr: avg_over_time(shoal_shedding[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot take every write, and holds its heaviest producers back."

      - alert: ShoalProducersRefused
        expr: increase(shoal_refused_after_eviction_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has refused writes after evicting producers, whose senders cannot know whether they were stored."

      - alert: ShoalSlowWrites
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(shoal_write_wait_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of writes to {{ $labels.instance }} wait {{ $value | humanizeDuration }}."

      # These two need a scrape of /metrics/named. A group's series move with its coordinator, so they are joined over brokers first.
      - alert: ShoalGroupStuck
        expr: delta((max by (job, group, topic) (shoal_group_lag_records))[15m:1m]) > 0 and changes((max by (job, group, topic) (shoal_group_committed_offsets))[15m:1m]) == 0 and max by (job, group, topic) (shoal_group_members) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} has members, but commits nothing in {{ $labels.topic }}, which grows."

      - alert: ShoalGroupFallingBehind
        expr: max by (job, group, topic) (shoal_group_lag_records) > 10000 and deriv((max by (job, group, topic) (shoal_group_lag_records))[15m:1m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value | humanize }} records behind in {{ $labels.topic }}, and that grows."

      - alert: ShoalClockWrong
        expr: abs(shoal_clock_ahead_seconds) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."

      - alert: ShoalClocksDisputed
        expr: max by (job) (shoal_cluster_clocks_disputed and on (job, instance) shoal_has_controller == 1) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No majority of the voters' clocks agree on the date, so timestamps may be wrong."

      - alert: ShoalFloatingIpFailing
        expr: increase(shoal_floating_ip_failures_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has failed to add or remove a floating address, so clients may wait out their time-outs."

      - alert: ShoalCertificateExpiring
        expr: (shoal_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: ShoalControllerFlapping
        expr: max by (job) (changes(shoal_cluster_term[30m])) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The controller has changed {{ $value }} times in half an hour."

      - alert: ShoalUpgradeWaits
        # Only on Kubernetes, with kube-state-metrics.
        expr: >-
          max by (namespace, statefulset) (kube_statefulset_replicas - kube_statefulset_status_replicas_updated > 0
          and changes(kube_statefulset_status_replicas_updated[25m]) == 0)
          and on (namespace, statefulset) label_replace(shoal_build_info, "statefulset", "$1", "pod", "(.+)-[0-9]+")
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The upgrade of {{ $labels.statefulset }} waits, with {{ $value }} pods left. Their annotation shoal/why-not says why."

      - alert: ShoalNotScraped
        expr: max by (job) (max_over_time(shoal_build_info[1d])) unless on (job) up == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No broker answers Prometheus, so no other alert can fire."
