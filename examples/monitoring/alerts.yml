# critical: applications are failing, or the way back is in doubt. warning: it can wait for the morning.
# Every controller exports the same view of the cluster, so rules take the max over them.
groups:
  - name: switchback
    rules:
      - alert: SwitchbackRequestsFailing
        expr: >
          sum(rate(switchback_router_requests_seconds_count{status=~"5.."}[5m]))
          / sum(rate(switchback_router_requests_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests to routers fail. Run: switchback status --why"

      - alert: SwitchbackNoLeader
        expr: absent(switchback_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads. Traffic goes on, but nothing can be rolled back. Run: switchback controllers"

      - alert: SwitchbackNoAgent
        expr: max(switchback_controller_live_agents and switchback_controller_leader == 1) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No agent is live, so all routed traffic waits. Start one."

      - alert: SwitchbackStoreDown
        expr: max by (code) (switchback_trouble{code=~"store_unreachable|store_refuses_writes|old_store_refuses|mirror_unavailable"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard's writes wait ({{ $labels.code }}). Run: switchback status"

      - alert: SwitchbackSuspended
        expr: max(switchback_trouble{code="suspended"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A new store or an index is suspended, so each write has one copy, and that index answers no search. Run: switchback status"

      - alert: SwitchbackLayoutsInDoubt
        expr: max by (subject, code) (switchback_blocker{code=~"differences|schema_lost|log_behind|contract_stranded"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.code }}. Run: switchback status --why {{ $labels.subject }}"

      - alert: SwitchbackBlocked
        expr: max by (subject, code) (switchback_blocker{code!~"differences|schema_lost|log_behind|contract_stranded|frozen|suspended"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }} is blocked by {{ $labels.code }}. Run: switchback status --why {{ $labels.subject }}"

      - alert: SwitchbackTrouble
        expr: max by (code) (switchback_trouble{code!~"store_unreachable|store_refuses_writes|old_store_refuses|mirror_unavailable|suspended"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is unwell ({{ $labels.code }}). Run: switchback status"

      - alert: SwitchbackStalled
        expr: max by (migration) (switchback_migration_busy == 1 and switchback_migration_records_per_second == 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.migration }} has copied and verified nothing for 30 minutes. Run: switchback status --why {{ $labels.migration }}"

      - alert: SwitchbackSlowRequests
        expr: histogram_quantile(0.99, sum by (le) (rate(switchback_router_requests_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The routers' p99 is over 250 ms. If a copy is running, pause it to rule it out."

      - alert: SwitchbackNodeDown
        expr: up{job=~"switchback-.*"} == 0 or max by (job, instance) (switchback_node_ready) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. See its log."

      - alert: SwitchbackWebhookFailing
        expr: max(switchback_webhook_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The webhook's receiver takes no notices. The leader's log says why."

      - alert: SwitchbackCertificateExpiring
        expr: switchback_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
