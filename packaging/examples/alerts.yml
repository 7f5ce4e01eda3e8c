# Prometheus alert rules. runbook.md says what to do about each. The nodes are scraped as the job "wovenline".
# Gauges that can flap are smoothed, because one sample below a threshold restarts `for`.
groups:
  - name: wovenline
    rules:
      - alert: WovenlineAudioLate
        expr: >-
          sum by (instance) (rate(wovenline_relay_on_time_packets_total{layer="audio"}[2m]))
          / sum by (instance) (rate(wovenline_relay_expected_packets_total{layer="audio"}[2m])) < 0.98
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The callers of {{ $labels.instance }} get under 98% of their audio on time."}
      - alert: WovenlineCallersDegraded
        expr: >-
          avg_over_time(wovenline_relay_degraded_callers[2m]) > 2 and
          avg_over_time(wovenline_relay_degraded_callers[2m]) > ignoring (role) 0.05 * wovenline_relay_callers{role="primary"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the callers of {{ $labels.instance }} are degraded."}
      - alert: WovenlineNodeDown
        expr: up{job="wovenline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: WovenlineRelaysSilent
        expr: min(wovenline_control_silent_relays) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A relay reports to no control node."}
      - alert: WovenlineRelayOverloaded
        expr: max by (instance) (avg_over_time(wovenline_worker_load_ratio[2m])) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A worker of {{ $labels.instance }} is over 80% busy, so it has little reserve."}
      - alert: WovenlineLocalPacketLoss
        expr: sum by (instance) (rate(wovenline_udp_receive_drops_total[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The socket buffers of {{ $labels.instance }} overflow."}
      - alert: WovenlineLinkShedding
        expr: max by (instance) (avg_over_time(wovenline_link_shedding[2m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A trunk of {{ $labels.instance }} lacks capacity and sheds media."}
      - alert: WovenlineClockUncertain
        expr: wovenline_relay_clock_uncertainty_seconds > 0.05 or wovenline_relay_clock_condition{condition=~"contradicted|wrong_rate"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is wrong, or costs over 50 ms of the deadline."}
      - alert: WovenlineNoControlLeader
        expr: (sum(wovenline_control_is_leader) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No control node leads, so no call can be admitted."}
      - alert: WovenlineControlRedundancyLost
        expr: >-
          sum(wovenline_control_has_quorum) < max(wovenline_control_nodes)
          or max(wovenline_control_voters) > max(wovenline_control_nodes)
          or max(wovenline_control_has_problem) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A control node cannot serve, or a former node still has a vote."}
      - alert: WovenlineControlStorageFull
        expr: avg_over_time(wovenline_control_storage_full[2m]) > 0.25
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk or etcd quota of {{ $labels.instance }} is nearly full."}
      - alert: WovenlineCallRecordsUnwritten
        expr: wovenline_control_has_call_record_problem == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its call records."}
      - alert: WovenlineLimitReached
        expr: increase(wovenline_limit_overflows_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has reached the limit {{ $labels.limit }}."}
      - alert: WovenlineCallsRefused
        expr: sum(rate(wovenline_control_responses_total{status="429"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Calls are refused for lack of capacity."}
      - alert: WovenlineControlDiskSlow
        expr: avg_over_time(wovenline_control_disk_slow[2m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is slow to sync."}
      - alert: WovenlineCertificateExpiring
        expr: wovenline_certificate_validity_seconds < 30 * 86400 or wovenline_turn_certificate_validity_seconds < 10 * 86400
        labels: {severity: warning}
        annotations: {summary: "A TLS certificate or authority of {{ $labels.instance }} expires soon."}
