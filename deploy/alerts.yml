# Example Prometheus rules. They expect the scrape job to be named "lagbound".
groups:
  - name: lagbound
    rules:
      - alert: LagboundNodeDown
        expr: up{job="lagbound"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it."
      # The rules below need metrics from a node. Service discovery may also remove every target.
      - alert: LagboundClusterDown
        expr: absent(up{job="lagbound"} == 1)
        for: 30s
        labels: {severity: critical, job: lagbound}
        annotations:
          summary: "No node answers. Start the nodes, or repair the scrape job."
      # A node outside a cluster has no lag bound, and none of the metrics of shards.
      - alert: LagboundClusterDown
        expr: count by (job) (lagbound_ready) unless count by (job) (lagbound_index_lag_bound_seconds)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node that answers is in a cluster. Check that the data volumes are mounted."
      - alert: LagboundShardWithoutLeader
        expr: max by (job, shard) (lagbound_replica_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so it accepts no writes. Bring back a majority of its nodes."
      # A shard has no series once its last replica is down.
      - alert: LagboundShardWithoutLeader
        expr: >
          max by (job) (lagbound_shards)
          unless count by (job) (count by (job, shard) (lagbound_replica_is_leader)) >= max by (job) (lagbound_shards)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Every replica of a shard is down. `lagbound status` names the shard. Bring back a majority of its nodes."
      - alert: LagboundNodeAwaitsConfirmation
        expr: lagbound_awaiting_confirmation == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} has rebooted while another voter is down, and waits for it. Bring that node back,
            or run the `lagbound resume --without NAME` that `lagbound status` prints.
      - alert: LagboundReplicaFenced
        expr: lagbound_fenced_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may hold acknowledged writes that the other replicas lost. Copy its data directory."
      - alert: LagboundReplicaDiverged
        expr: time() - (lagbound_last_divergence_timestamp_seconds > 0) < 900
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} differed from its majority, and is replaced. Check the node's log, disk and memory."
      - alert: LagboundReplicasDisputed
        expr: max by (job, shard) (lagbound_replica_disputed) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The replicas of shard {{ $labels.shard }} differ, and no majority agrees. Start its other nodes, or choose one replica."
      - alert: LagboundShardUnderReplicated
        expr: sum by (job, shard) (lagbound_replica_serving) < on (job) group_left max by (job) (lagbound_replication_factor)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has only {{ $value }} serving replicas."
      - alert: LagboundLagNearBound
        expr: (lagbound_replica_index_lag_seconds and lagbound_replica_serving == 1) > ignoring (shard) group_left 0.8 * lagbound_index_lag_bound_seconds
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} lags by {{ $value }} s. Check its CPU and disk."
      - alert: LagboundRefusingWrites
        expr: sum by (job, reason) (rate(lagbound_write_refusals_total{reason!="elastic"}[5m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Writes have been refused for 15 minutes ({{ $labels.reason }}). Add nodes or lower the rate."
      - alert: LagboundRequestsFailing
        expr: >
          sum by (job) (rate(lagbound_requests_total{code=~"UNAVAILABLE|OUTCOME_UNKNOWN"}[5m]))
          / sum by (job) (rate(lagbound_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail."
      - alert: LagboundCapacityLow
        expr: lagbound_records / (lagbound_record_capacity > 0) > 0.9 or lagbound_keywords_full == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The index of {{ $labels.instance }} is nearly full. Add nodes, raise --memory-limit or purge."
      - alert: LagboundMemoryAboveLimit
        expr: lagbound_memory_peak_bytes > lagbound_memory_limit_bytes
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has exceeded --memory-limit, which is a bug."
      - alert: LagboundTombstonesAccumulating
        expr: lagbound_tombstones / (lagbound_record_capacity > 0) > 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reclaims deleted graph slots too slowly. Check its CPU."
      - alert: LagboundSearchRecallLow
        expr: lagbound_search_recall < 0.95
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Vector searches on {{ $labels.instance }} miss over 5% of the nearest records. Pass a larger `ef`, or `exact`."
      - alert: LagboundDiskFull
        expr: lagbound_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has too little disk for anything but deletes."
      - alert: LagboundPurgeStalled
        expr: max by (job, purge_id) (changes(lagbound_purge_deleted_records[5m]) and lagbound_purge_deleted_records) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Purge {{ $labels.purge_id }} deletes nothing. A shard is unavailable or overloaded."
      - alert: LagboundUpgradePending
        expr: max by (job) (lagbound_upgrade_pending) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: >-
            An upgrade is not finalized, so an upgraded node that restarts waits for all its peers.
            `lagbound status` names the next step.
      - alert: LagboundCertificateExpiring
        expr: lagbound_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
