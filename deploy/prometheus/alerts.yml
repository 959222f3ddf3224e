groups:
  - name: keystone
    rules:
      - alert: KeystoneNoLeader
        expr: sum(keystone_directory_leader) < 1 or absent(keystone_directory_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No transaction can begin
      - alert: KeystoneWritesWait
        expr: keystone_partitions_serving < keystone_partitions
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Some writes are waiting
      - alert: KeystoneMissingObjects
        expr: keystone_storage_missing_objects > 0
        labels: {severity: critical}
        annotations:
          summary: The bucket has lost data
      - alert: KeystoneBucketUnusable
        expr: keystone_storage_bucket_proven == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The bucket is out of reach, or is not this cluster's
      - alert: KeystoneFollowerBehind
        expr: keystone_follower_lag_seconds > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Losing the region would lose more than seconds. `keystone status` says why
      - alert: KeystoneFollowerNotPruned
        expr: keystone_follower_unpruned_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: Deleted data may stay in the second bucket past the deadline for erasure
      - alert: KeystoneRepairStuck
        expr: keystone_partitions_under_replicated > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A repair is stuck
      - alert: KeystoneSlow
        expr: histogram_quantile(0.99, sum by (le, kind) (rate(keystone_proxy_transaction_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Latency, including waits for the client, is over its target
      - alert: KeystoneRefusals
        expr: rate(keystone_proxy_errors_total{code=~"overloaded|unavailable"}[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Clients are being told to retry
      - alert: KeystoneJobsStalled
        expr: keystone_stalled_jobs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Background work needs an operator. `keystone status` says which, and why
      - alert: KeystoneLateEdges
        expr: rate(keystone_proxy_late_edges_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Edges are being written that expire at once
      - alert: KeystoneMaintenanceNotEnded
        expr: keystone_nodes_in_maintenance > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: A zone's maintenance was not ended, so it is not repaired
      - alert: KeystoneUpgradeNotFinalized
        expr: keystone_format_level_offered > keystone_format_level
        for: 1w
        labels: {severity: warning}
        annotations:
          summary: An upgrade was not finalized. keystone_format_level_lacking counts the old processes
