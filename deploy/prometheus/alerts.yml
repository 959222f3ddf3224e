# Only the leader has the cluster's metrics. So a rule on one drops the member's labels, and takes the last value while there is no leader.
# Otherwise each election would resolve the alert, and start its wait again.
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
        expr: (max(keystone_partitions_serving) or max(last_over_time(keystone_partitions_serving[1m]))) < (max(keystone_partitions) or max(last_over_time(keystone_partitions[1m])))
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Some writes are waiting
      - alert: KeystoneNotServing
        expr: (max(keystone_troubles) or max(last_over_time(keystone_troubles[1m]))) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No proxy takes clients, writes wait, or a restore is unfinished. `keystone status` says which
      - alert: KeystoneMissingObjects
        expr: keystone_storage_missing_objects > 0
        labels: {severity: critical}
        annotations:
          summary: The bucket has lost data
      - alert: KeystoneBucketUnusable
        expr: keystone_storage_bucket_proven == 0 or keystone_storage_bucket_trouble > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The bucket is out of reach, refuses uploads, or is not this cluster's
      - alert: KeystoneMemberAbsent
        expr: (max(keystone_directory_absent_members) or max(last_over_time(keystone_directory_absent_members[1m]))) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A directory member is down or behind, so the directory can bear fewer failures
      - alert: KeystoneNodeDead
        expr: (max(keystone_nodes{state="dead"}) or max(last_over_time(keystone_nodes{state="dead"}[1m]))) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A storage node is down
      - alert: KeystoneJobsSetAside
        expr: keystone_storage_jobs_set_aside > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A flush, merge or index build keeps failing. `keystone status` says why
      - alert: KeystoneFollowerBehind
        expr: (max(keystone_follower_lag_seconds) or max(last_over_time(keystone_follower_lag_seconds[1m]))) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Losing the region would lose more than seconds. `keystone status` says why
      - alert: KeystoneFollowerNotPruned
        expr: (max(keystone_follower_unpruned_seconds) or max(last_over_time(keystone_follower_unpruned_seconds[1m]))) > 3600
        labels: {severity: warning}
        annotations:
          summary: Deleted data may stay in the second bucket past the deadline for erasure
      - alert: KeystoneRepairStuck
        expr: (max(keystone_partitions_under_replicated) or max(last_over_time(keystone_partitions_under_replicated[1m]))) > 0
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
        expr: (max(keystone_stalled_jobs) or max(last_over_time(keystone_stalled_jobs[1m]))) > 0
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
        expr: (max(keystone_nodes_in_maintenance) or max(last_over_time(keystone_nodes_in_maintenance[1m]))) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: A zone's maintenance was not ended, so it is not repaired
      - alert: KeystoneUpgradeNotFinalized
        expr: (max(keystone_format_level_offered) or max(last_over_time(keystone_format_level_offered[1m]))) > (max(keystone_format_level) or max(last_over_time(keystone_format_level[1m])))
        for: 1w
        labels: {severity: warning}
        annotations:
          summary: An upgrade was not finalized. keystone_format_level_lacking counts the old processes
