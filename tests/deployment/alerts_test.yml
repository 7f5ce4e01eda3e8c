# For `promtool test rules`: a healthy mesh fires no alert, and one with every fault fires each.
rule_files: [../../packaging/examples/alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'wovenline_relay_on_time_packets_total{layer="audio",instance="n"}', values: 0+999x20}
      - {series: 'wovenline_relay_expected_packets_total{layer="audio",instance="n"}', values: 0+1000x20}
      - {series: 'wovenline_relay_degraded_callers{instance="n"}', values: 3x20}
      - {series: 'wovenline_relay_callers{role="primary",instance="n"}', values: 100x20}
      - {series: 'up{job="wovenline",instance="n"}', values: 1x20}
      - {series: 'wovenline_control_silent_relays', values: 0x20}
      - {series: 'wovenline_worker_load_ratio{instance="n",worker="0"}', values: 0.5x20}
      - {series: 'wovenline_udp_receive_drops_total{instance="n",worker="0"}', values: 7x20}
      - {series: 'wovenline_link_shedding{instance="n",neighbour="2"}', values: 0x20}
      - {series: 'wovenline_relay_clock_uncertainty_seconds{instance="n"}', values: 0.01x20}
      - {series: 'wovenline_control_is_leader', values: 1x20}
      - {series: 'wovenline_control_has_quorum', values: 1x20}
      - {series: 'wovenline_control_nodes', values: 1x20}
      - {series: 'wovenline_control_storage_full{instance="n"}', values: 0x20}
      - {series: 'wovenline_control_disk_slow{instance="n"}', values: 0x20}
      - {series: 'wovenline_certificate_validity_seconds{instance="n"}', values: 2600000x20}
      - {series: 'wovenline_control_responses_total{status="429"}', values: 5x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: []
  - name: faulty
    interval: 1m
    input_series:
      - {series: 'wovenline_relay_on_time_packets_total{layer="audio",instance="n"}', values: 0+900x20}
      - {series: 'wovenline_relay_expected_packets_total{layer="audio",instance="n"}', values: 0+1000x20}
      - {series: 'wovenline_relay_degraded_callers{instance="n"}', values: 30x20}
      - {series: 'wovenline_relay_callers{role="primary",instance="n"}', values: 100x20}
      - {series: 'up{job="wovenline",instance="n"}', values: 0x20}
      - {series: 'wovenline_control_silent_relays', values: 1x20}
      - {series: 'wovenline_worker_load_ratio{instance="n",worker="0"}', values: 0.9x20}
      - {series: 'wovenline_udp_receive_drops_total{instance="n",worker="0"}', values: 0+600x20}
      - {series: 'wovenline_link_shedding{instance="n",neighbour="2"}', values: 1x20}
      - {series: 'wovenline_relay_clock_uncertainty_seconds{instance="n"}', values: 0.08x20}
      - {series: 'wovenline_control_is_leader', values: 0x20}
      - {series: 'wovenline_control_has_quorum', values: 0x20}
      - {series: 'wovenline_control_nodes', values: 1x20}
      - {series: 'wovenline_control_storage_full{instance="n"}', values: 1x20}
      - {series: 'wovenline_control_disk_slow{instance="n"}', values: 1x20}
      - {series: 'wovenline_certificate_validity_seconds{instance="n"}', values: 2500000x20}
      - {series: 'wovenline_control_responses_total{status="429"}', values: 0+60x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{value: 14}]
  - name: limit and call records
    interval: 1m
    input_series:
      - {series: 'wovenline_limit_overflows_total{instance="n",limit="earlier"}', values: 5x20}
      - {series: 'wovenline_limit_overflows_total{instance="n",limit="recent"}', values: 0x10 1x10}
      - {series: 'wovenline_control_has_call_record_problem{instance="m"}', values: 0x20}
      - {series: 'wovenline_control_has_call_record_problem{instance="n"}', values: 1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname=~"WovenlineLimitReached|WovenlineCallRecordsUnwritten"})
        eval_time: 15m
        exp_samples: [{value: 2}]
  - name: former node that votes
    interval: 1m
    input_series:
      - {series: 'wovenline_control_nodes', values: 3x20}
      - {series: 'wovenline_control_voters', values: 4x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="WovenlineControlRedundancyLost"})
        eval_time: 15m
        exp_samples: [{value: 1}]
  - name: node that cannot serve
    interval: 1m
    input_series:
      - {series: 'wovenline_control_nodes', values: 3x20}
      - {series: 'wovenline_control_has_problem', values: 1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="WovenlineControlRedundancyLost"})
        eval_time: 15m
        exp_samples: [{value: 1}]
  - name: faults that pause for one sample in eight
    interval: 15s
    input_series:
      - {series: 'wovenline_worker_load_ratio{instance="n",worker="0"}', values: 0.75 0.95x6 0.75 0.95x6 0.75 0.95x6 0.75 0.95x6 0.75 0.95x6}
      - {series: 'wovenline_control_storage_full{instance="n"}', values: 0 1x6 0 1x6 0 1x6 0 1x6 0 1x6}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname=~"WovenlineRelayOverloaded|WovenlineControlStorageFull"})
        eval_time: 9m
        exp_samples: [{value: 2}]
