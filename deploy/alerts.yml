# Prometheus alert rules. They expect one network, scraped as job "wayfern".
groups:
  - name: wayfern-process
    rules:
      # Servers come and go, so these two are for coordinators and clients. A target
      # that is down has no role, and so the first takes the one that it last had.
      - alert: WayfernProcessDown
        expr: up{job="wayfern"} == 0 and on (instance) last_over_time(wayfern_build_info{role=~"coordinator|client"}[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Read its log."
      - alert: WayfernNotReady
        expr: wayfern_ready == 0 unless on (instance) wayfern_build_info{role="server"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."
      - alert: WayfernDiskNearlyFull
        expr: wayfern_disk_available_bytes / wayfern_disk_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left. Enlarge it, and delete nothing in the data directory."
      - alert: WayfernUpgradeNeeded
        expr: count(wayfern_upgrade_needed == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The network is leaving the software of {{ $value }} peers behind. Replace wayfern-v1 by wayfern."
      - alert: WayfernLookupsUnavailable
        expr: >
          sum by (instance) (rate(wayfern_lookups_total{outcome="unavailable"}[5m]))
          / sum by (instance) (rate(wayfern_lookups_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the lookups of {{ $labels.instance }} are unavailable. Look at the keyspace map."
      - alert: WayfernLookupsSlow
        expr: >
          histogram_quantile(0.99, sum by (instance, le)
          (rate(wayfern_lookup_duration_seconds_bucket{outcome=~"found|not_found"}[5m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 lookup of {{ $labels.instance }} takes over 2 s. Run wayfern find --trace."
      - alert: WayfernVersionRefused
        expr: rate(wayfern_lookups_total{outcome="version_refused"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The network no longer serves the software of {{ $labels.instance }}. Upgrade it."
      - alert: WayfernRecordsAtRisk
        expr: wayfern_provider_at_risk == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Records of {{ $labels.instance }} will lapse unless their renewal is confirmed soon. Run `wayfern provide status` there for the cause."
      - alert: WayfernAnnounceBacklog
        expr: wayfern_provider_unconfirmed_cids > 0 and delta(wayfern_provider_unconfirmed_cids[10m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The announce backlog of {{ $labels.instance }} is not shrinking. Its status names the cause."
      - alert: WayfernStoreNearQuota
        expr: wayfern_store_quota_used_ratio > 0.8
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Keyspace v{{ $labels.keyspace }} of {{ $labels.instance }} will soon refuse writes. Raise max_entries or max_lease_bytes, or add servers."

  # At a churn of 30% an hour, 5% of the servers crash in 10 minutes, and as many are joining.
  - name: wayfern-servers
    rules:
      - record: wayfern:servers:seen_10m
        expr: count(count by (instance) (last_over_time(wayfern_build_info{role="server"}[10m])))
      # The limit is twice the expected losses, plus 3 standard deviations for small networks.
      - alert: WayfernServersLost
        expr: >
          wayfern:servers:seen_10m - (count(wayfern_build_info{role="server"}) or vector(0))
          > 0.1 * wayfern:servers:seen_10m + 3 * sqrt(0.1 * wayfern:servers:seen_10m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers stopped answering within 10 minutes, which churn does not explain. Run wayfern membership list."
      - record: wayfern:servers:unready_ratio
        expr: 1 - avg(wayfern_ready and on (instance) wayfern_build_info{role="server"})
      - alert: WayfernServersNotReady
        expr: wayfern:servers:unready_ratio > 0.25
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the servers are not ready. The status of any of them says why."
      - alert: WayfernServerStuck
        expr: wayfern_ready == 0 and on (instance) wayfern_build_info{role="server"} and on () wayfern:servers:unready_ratio <= 0.25
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for an hour. Its /readyz says why."
      # Readers and writers work around a slow server, so their latencies do not show it.
      - alert: WayfernServerSlow
        expr: >
          (
            1 - (rate(wayfern_served_request_duration_seconds_bucket{lane="read", le="0.128"}[5m])
              or rate(wayfern_served_request_duration_seconds_bucket{lane="write", le="1.024"}[5m]))
            / ignoring (le) rate(wayfern_served_request_duration_seconds_count[5m])
          ) > 0.1
          and increase(wayfern_served_request_duration_seconds_count[5m]) >= 20
          and on (instance) wayfern_build_info{role="server"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow for {{ $value | humanizePercentage }} of its {{ $labels.lane }} requests. Check its CPU and disk, or stop it."
      - alert: WayfernServerOverloaded
        expr: >
          sum by (instance) (rate(wayfern_requests_shed_total{reason=~"overloaded|expired"}[5m]))
          > 0.05 * sum by (instance) (rate(wayfern_served_requests_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds over 5% of its requests. Give it more cores, or add servers."

  # Only the leading coordinator exports the network's state. max() keeps an alert
  # firing when the leader changes.
  - name: wayfern-network
    rules:
      - alert: WayfernNoLeader
        expr: absent(wayfern_coordinator_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads, so absent content is unavailable. Restore a majority of them."
      - alert: WayfernTooFewServers
        expr: max by (keyspace) (wayfern_spare_members) < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Keyspace v{{ $labels.keyspace }} has too few servers to confirm a write. Start or upgrade servers until it has 8."
      - alert: WayfernKeysAffected
        expr: max by (keyspace, operation) (wayfern_affected_keys_ratio) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of keyspace v{{ $labels.keyspace }} has no {{ $labels.operation }} quorum. The leader's status names the command that helps."
      - alert: WayfernSuspectedSplit
        expr: max(wayfern_suspects) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers vanished together. Heal the split, or run wayfern membership declare-crashed."
      - alert: WayfernStepBackComing
        expr: max(wayfern_migration_step_back_margin_ratio) < 0 and max(wayfern_migration_held) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Adoption is below the gate of the current phase, so the network will step back. Upgrade the peers of `wayfern migration blockers`, or run `wayfern migration hold`."
      - alert: WayfernV1WritesNeeded
        expr: max(wayfern_migration_v1_resume_needed) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "v2 is losing its servers while v1 writes are stopped. Upgrade servers, or run wayfern migration resume-v1-writes."
      # The lease of a pending fill can take 48 hours to expire, with the default record_lifetime.
      - alert: WayfernV2LacksRecords
        expr: max(wayfern_migration_awaiting_sample) == 1
        for: 49h
        labels: {severity: warning}
        annotations:
          summary: "A keyspace cannot become complete. wayfern migration status says what blocks it."
      - alert: WayfernAdoptionUnknown
        expr: max(wayfern_migration_reading_valid) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Adoption cannot be measured, so the phase cannot change. Run wayfern migration status."
