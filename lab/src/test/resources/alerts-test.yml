# For `promtool test rules`: a healthy cluster raises no alert, and each alert fires when it should.
rule_files: [../../../../examples/monitoring/alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy migration in a freeze, with a follower that is behind
    interval: 1m
    input_series:
      - {series: 'up{job="switchback-router", instance="r"}', values: 1+0x40}
      - {series: 'switchback_node_ready{job="switchback-router", instance="r"}', values: 1+0x40}
      - {series: 'switchback_controller_leader{instance="a"}', values: 1+0x40}
      - {series: 'switchback_controller_leader{instance="b"}', values: 0+0x40}
      - {series: 'switchback_controller_live_agents{instance="a"}', values: 2+0x40}
      - {series: 'switchback_controller_live_agents{instance="b"}', values: 0+0x40}
      - {series: 'switchback_blocker{subject="split", code="frozen"}', values: 1+0x40}
      - {series: 'switchback_migration_busy{migration="split"}', values: 0+0x40}
      - {series: 'switchback_migration_records_per_second{migration="split"}', values: 0+0x40}
      - {series: 'switchback_router_requests_seconds_count{status="200"}', values: 0+1000x40}
      - {series: 'switchback_router_requests_seconds_count{status="404"}', values: 0+1000x40}
      - {series: 'switchback_router_requests_seconds_count{status="503"}', values: 0+1x40}
      - {series: 'switchback_router_requests_seconds_bucket{le="0.02"}', values: 0+2000x40}
      - {series: 'switchback_router_requests_seconds_bucket{le="+Inf"}', values: 0+2001x40}
      - {series: switchback_webhook_failing, values: 0+0x40}
      - {series: switchback_tls_expiry_timestamp_seconds, values: 9000000+0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: all but the leader is wrong
    interval: 1m
    input_series:
      - {series: 'up{job="switchback-router", instance="r"}', values: 0+0x40}
      - {series: 'switchback_node_ready{job="switchback-agent", instance="g"}', values: 0+0x40}
      - {series: 'switchback_controller_leader{instance="a"}', values: 1+0x40}
      - {series: 'switchback_controller_live_agents{instance="a"}', values: 0+0x40}
      - {series: 'switchback_blocker{instance="a", subject="split", code="misfits"}', values: 1+0x40}
      - {series: 'switchback_blocker{instance="b", subject="split", code="misfits"}', values: 1+0x40}
      - {series: 'switchback_blocker{subject="split", code="differences"}', values: 1+0x40}
      - {series: 'switchback_trouble{code="store_unreachable"}', values: 1+0x40}
      - {series: 'switchback_trouble{code="suspended"}', values: 1+0x40}
      - {series: 'switchback_blocker{subject="move", code="suspended"}', values: 1+0x40}
      - {series: 'switchback_trouble{code="router_silent"}', values: 1+0x40}
      - {series: 'switchback_migration_busy{migration="split"}', values: 1+0x40}
      - {series: 'switchback_migration_records_per_second{migration="split"}', values: 0+0x40}
      - {series: 'switchback_router_requests_seconds_count{status="200"}', values: 0+1000x40}
      - {series: 'switchback_router_requests_seconds_count{status="503"}', values: 0+20x40}
      - {series: 'switchback_router_requests_seconds_bucket{le="0.25"}', values: 0+900x40}
      - {series: 'switchback_router_requests_seconds_bucket{le="1.0"}', values: 0+1020x40}
      - {series: 'switchback_router_requests_seconds_bucket{le="+Inf"}', values: 0+1020x40}
      - {series: switchback_webhook_failing, values: 1+0x40}
      - {series: switchback_tls_expiry_timestamp_seconds, values: 90000+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="SwitchbackRequestsFailing"}', value: 1}
          - {labels: '{alertname="SwitchbackNoAgent"}', value: 1}
          - {labels: '{alertname="SwitchbackStoreDown"}', value: 1}
          - {labels: '{alertname="SwitchbackSuspended"}', value: 1}
          - {labels: '{alertname="SwitchbackLayoutsInDoubt"}', value: 1}
          - {labels: '{alertname="SwitchbackBlocked"}', value: 1}
          - {labels: '{alertname="SwitchbackTrouble"}', value: 1}
          - {labels: '{alertname="SwitchbackStalled"}', value: 1}
          - {labels: '{alertname="SwitchbackSlowRequests"}', value: 1}
          - {labels: '{alertname="SwitchbackNodeDown"}', value: 2}
          - {labels: '{alertname="SwitchbackWebhookFailing"}', value: 1}
          - {labels: '{alertname="SwitchbackCertificateExpiring"}', value: 1}

  - name: the leader is lost, and later every controller is
    interval: 1m
    input_series:
      - {series: 'switchback_controller_leader{instance="a"}', values: 1 1 0+0x5 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="SwitchbackNoLeader", alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="SwitchbackNoLeader", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}
