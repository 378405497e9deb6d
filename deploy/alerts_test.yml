# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy network has no alert
    interval: 1m
    input_series:
      - {series: 'up{job="wayfern"}', values: 1x60}
      - {series: wayfern_ready, values: 0 0 1x58}
      - {series: 'wayfern_lookups_total{outcome="found"}', values: 0+1000x60}
      - {series: 'wayfern_lookups_total{outcome="unavailable"}', values: 0+1x60}
      - {series: 'wayfern_lookups_total{outcome="version_refused"}', values: 0x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="1.024"}', values: 0+999x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="4.096"}', values: 0+1000x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="+Inf"}', values: 0+1000x60}
      - {series: wayfern_provider_at_risk, values: 0x60}
      - {series: wayfern_provider_unconfirmed_cids, values: 9000-100x60}
      - {series: wayfern_store_quota_used_ratio, values: 0.5x60}
      - {series: 'wayfern_coordinator_leader{instance="a"}', values: 1x29 0x30}
      - {series: 'wayfern_coordinator_leader{instance="b"}', values: 0x29 1x30}
      - {series: wayfern_spare_members, values: 0x60}
      - {series: wayfern_suspects, values: 0x60}
      - {series: wayfern_migration_step_back_margin_ratio, values: 0x60}
      - {series: wayfern_migration_held, values: 0x60}
      - {series: wayfern_migration_v1_resume_needed, values: 0x29 1 0x29}
      - {series: wayfern_migration_reading_valid, values: 1x29 0 1x29}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 1h
        exp_samples: []
  - name: every alert fires
    interval: 1m
    input_series:
      - {series: 'up{job="wayfern",instance="c"}', values: 1 0x59}
      - {series: 'wayfern_build_info{instance="c",role="coordinator"}', values: 1 stale}
      - {series: 'wayfern_ready{instance="d"}', values: 0x60}
      - {series: 'wayfern_build_info{instance="s",role="server"}', values: 1x60}
      - {series: 'wayfern_ready{instance="s"}', values: 0x60}
      - {series: 'wayfern_served_request_duration_seconds_bucket{instance="s",lane="write",le="1.024"}', values: 0+80x60}
      - {series: 'wayfern_served_request_duration_seconds_count{instance="s",lane="write"}', values: 0+100x60}
      - {series: 'wayfern_served_requests_total{instance="s"}', values: 0+100x60}
      - {series: 'wayfern_requests_shed_total{instance="s",reason="overloaded"}', values: 0+10x60}
      - {series: wayfern_disk_available_bytes, values: 5x60}
      - {series: wayfern_disk_capacity_bytes, values: 100x60}
      - {series: wayfern_upgrade_needed, values: 1x60}
      - {series: 'wayfern_lookups_total{outcome="found"}', values: 0+1000x60}
      - {series: 'wayfern_lookups_total{outcome="unavailable"}', values: 0+20x60}
      - {series: 'wayfern_lookups_total{outcome="version_refused"}', values: 0+1x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="1.024"}', values: 0+900x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="4.096"}', values: 0+1000x60}
      - {series: 'wayfern_lookup_duration_seconds_bucket{outcome="found",le="+Inf"}', values: 0+1000x60}
      - {series: wayfern_provider_at_risk, values: 1x60}
      - {series: wayfern_provider_unconfirmed_cids, values: 5x60}
      - {series: wayfern_store_quota_used_ratio, values: 0.9x60}
      - {series: wayfern_coordinator_leader, values: 0x60}
      - {series: wayfern_spare_members, values: -1x60}
      - {series: wayfern_suspects, values: 4x60}
      - {series: wayfern_affected_keys_ratio, values: 0.25x60}
      - {series: wayfern_migration_step_back_margin_ratio, values: -0.01x60}
      - {series: wayfern_migration_held, values: 0x60}
      - {series: wayfern_migration_v1_resume_needed, values: 1x60}
      - {series: wayfern_migration_reading_valid, values: 0x60}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 1h
        exp_samples: [{value: 20}]
  - name: a blocked mark fires after two days
    interval: 1m
    input_series:
      - {series: wayfern_migration_awaiting_sample, values: 1x3000}
    promql_expr_test:
      - expr: count(ALERTS{alertname="WayfernV2LacksRecords", alertstate="firing"})
        eval_time: 50h
        exp_samples: [{value: 1}]
  - name: one stuck server fires after an hour
    interval: 1m
    input_series:
      - {series: 'wayfern_build_info{instance="a",role="server"}', values: 1x70}
      - {series: 'wayfern_build_info{instance="b",role="server"}', values: 1x70}
      - {series: 'wayfern_build_info{instance="c",role="server"}', values: 1x70}
      - {series: 'wayfern_build_info{instance="d",role="server"}', values: 1x70}
      - {series: 'wayfern_ready{instance="a"}', values: 0x70}
      - {series: 'wayfern_ready{instance="b"}', values: 1x70}
      - {series: 'wayfern_ready{instance="c"}', values: 1x70}
      - {series: 'wayfern_ready{instance="d"}', values: 1x70}
      - {series: wayfern_coordinator_leader, values: 1x70}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="WayfernServerStuck",instance="a"}', value: 1}]
