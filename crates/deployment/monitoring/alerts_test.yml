# Run with `promtool test rules`. The job "healthy" must never alert.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", node="ledger-1"}', values: 1x120 }
      - { series: 'up{job="leasehold", node="ledger-2"}', values: 0x120 }
      - { series: 'leasehold_ledger_role{job="healthy", instance="a", role="leader"}', values: 1x120 }
      - { series: 'leasehold_ledger_role{job="healthy", instance="b", role="leader"}', values: 0x120 }
      - { series: 'leasehold_ledger_role{job="faulty", instance="a", role="leader"}', values: 1x120 }
      - { series: 'leasehold_ledger_role{job="idle", instance="a", role="leader"}', values: 1x120 }
      - { series: 'leasehold_ledger_height{job="healthy", instance="a"}', values: 0+12x120 }
      - { series: 'leasehold_ledger_height{job="healthy", instance="b"}', values: 7x120 }
      - { series: 'leasehold_ledger_height{job="faulty", instance="a"}', values: 7x120 }
      - { series: 'leasehold_ledger_current_voters{job="healthy", instance="a"}', values: 5x120 }
      - { series: 'leasehold_ledger_current_voters{job="healthy", instance="b"}', values: 0x120 }
      - { series: 'leasehold_ledger_current_voters{job="faulty", instance="a"}', values: 4x120 }
      - { series: 'leasehold_ledger_min_region_headroom{job="healthy", instance="a"}', values: 0.2x120 }
      - { series: 'leasehold_ledger_min_region_headroom{job="faulty", instance="a"}', values: 0.01x120 }
      - { series: 'leasehold_ledger_leases{job="healthy", instance="a"}', values: 8x120 }
      - { series: 'leasehold_ledger_leases{job="faulty", instance="a"}', values: 8x120 }
      - { series: 'leasehold_ledger_leases{job="idle", instance="a"}', values: 0x120 }
      - { series: 'leasehold_ledger_min_lease_margin_seconds{job="healthy", instance="a"}', values: 4.4x120 }
      - { series: 'leasehold_ledger_min_lease_margin_seconds{job="faulty", instance="a"}', values: 1.6x120 }
      - { series: 'leasehold_ledger_min_lease_margin_seconds{job="idle", instance="a"}', values: 0x120 }
      - { series: 'leasehold_ledger_budget_writes_per_second{job="healthy", instance="a"}', values: 2000x120 }
      - { series: 'leasehold_ledger_budget_writes_per_second{job="faulty", instance="a"}', values: 2000x120 }
      - { series: 'leasehold_ledger_writes_total{job="healthy", instance="a", class="periodic"}', values: 0+9000x120 }
      - { series: 'leasehold_ledger_writes_total{job="healthy", instance="a", class="direct"}', values: 0+1000x120 }
      - { series: 'leasehold_ledger_writes_total{job="faulty", instance="a", class="direct"}', values: 0+7000x120 }
      - { series: 'leasehold_ledger_reverts_total{job="healthy", instance="a", reason="revoked"}', values: 3x120 }
      - { series: 'leasehold_ledger_reverts_total{job="faulty", instance="a", reason="revoked"}', values: 0x100 50x20 }
      - { series: 'leasehold_executor_commit_lag_seconds{job="healthy", instance="c"}', values: 22x120 }
      - { series: 'leasehold_executor_commit_lag_seconds{job="faulty", instance="c"}', values: 40x120 }
      - { series: 'leasehold_executor_lease{job="healthy", instance="c"}', values: 3x120 }
      - { series: 'leasehold_executor_probing_voters{job="healthy", instance="c"}', values: 5x120 }
      - { series: 'leasehold_executor_lease{job="faulty", instance="c"}', values: 3x120 }
      - { series: 'leasehold_executor_probing_voters{job="faulty", instance="c"}', values: 0x120 }
      - { series: 'leasehold_executor_lease{job="idle", instance="c"}', values: 0x120 }
      - { series: 'leasehold_executor_probing_voters{job="idle", instance="c"}', values: 0x120 }
      - { series: 'leasehold_ledger_state_bytes{job="healthy", instance="a", kind="records"}', values: 30x120 }
      - { series: 'leasehold_ledger_state_bytes{job="healthy", instance="a", kind="names"}', values: 30x120 }
      - { series: 'leasehold_ledger_state_limit_bytes{job="healthy", instance="a"}', values: 100x120 }
      - { series: 'leasehold_ledger_principal_state_bytes{job="healthy", instance="a", principal="shop"}', values: 30x120 }
      - { series: 'leasehold_ledger_principal_quota_bytes{job="healthy", instance="a", principal="shop"}', values: 50x120 }
      - { series: 'leasehold_ledger_state_bytes{job="faulty", instance="a", kind="records"}', values: 45x120 }
      - { series: 'leasehold_ledger_state_bytes{job="faulty", instance="a", kind="names"}', values: 45x120 }
      - { series: 'leasehold_ledger_state_limit_bytes{job="faulty", instance="a"}', values: 100x120 }
      - { series: 'leasehold_ledger_principal_state_bytes{job="faulty", instance="a", principal="shop"}', values: 45x120 }
      - { series: 'leasehold_ledger_principal_quota_bytes{job="faulty", instance="a", principal="shop"}', values: 50x120 }
      - { series: 'leasehold_ledger_state_memory_bytes{job="healthy", instance="a"}', values: 5x120 }
      - { series: 'leasehold_ledger_state_memory_limit_bytes{job="healthy", instance="a"}', values: 10x120 }
      - { series: 'leasehold_ledger_state_memory_bytes{job="memory", instance="a"}', values: 9x120 }
      - { series: 'leasehold_ledger_state_memory_limit_bytes{job="memory", instance="a"}', values: 10x120 }
      - { series: 'leasehold_ledger_principal_memory_bytes{job="memory", instance="a", principal="shop"}', values: 9x120 }
      - { series: 'leasehold_ledger_principal_memory_quota_bytes{job="memory", instance="a", principal="shop"}', values: 10x120 }
      - { series: 'leasehold_ledger_diverged{job="healthy", node="ledger-1"}', values: 0x120 }
      - { series: 'leasehold_ledger_diverged{job="faulty", node="repaired"}', values: 0x120 }
      - { series: 'leasehold_ledger_diverged{job="faulty", node="since-its-start"}', values: 1x120 }
      - { series: 'leasehold_ledger_divergences_total{job="healthy", node="ledger-1"}', values: 0x120 }
      - { series: 'leasehold_ledger_divergences_total{job="faulty", node="repaired"}', values: 0x20 1x100 }
      - { series: 'leasehold_ledger_divergences_total{job="faulty", node="since-its-start"}', values: 1x120 }
      - { series: 'leasehold_ledger_disputed{job="healthy", instance="a"}', values: 0x119 1 }
      - { series: 'leasehold_ledger_disputed{job="faulty", instance="a"}', values: 0x100 1x20 }
      - { series: 'leasehold_executor_program_faults_total{job="healthy", program="other", kind="trap"}', values: 0x120 }
      - { series: 'leasehold_executor_program_faults_total{job="healthy", program="a", kind="failed_match"}', values: 2x120 }
      - { series: 'leasehold_executor_program_faults_total{job="healthy", program="a", kind="missed_tick"}', values: _x56 0x3 9x60 }
      - { series: 'leasehold_executor_program_faults_total{job="faulty", program="a", kind="failed_match"}', values: _x100 1x20 }
      - { series: 'leasehold_executor_program_faults_total{job="faulty", program="a", kind="trap"}', values: 5x100 15x20 }
      - { series: 'leasehold_executor_program_faults_total{job="faulty", program="a", kind="missed_tick"}', values: 0+3x120 }
    promql_expr_test:
      - expr: count by (alertname, job, node) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LeaseholdCommitLagHigh", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdLeaseMarginLow", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdProbesBlocked", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdBudgetUseHigh", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdStateNearlyFull", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdQuotaNearlyFull", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdStateNearlyFull", job="memory"}', value: 1 }
          - { labels: '{alertname="LeaseholdQuotaNearlyFull", job="memory"}', value: 1 }
          - { labels: '{alertname="LeaseholdDelegationsReverted", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdRegionSaturated", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdProgramFailed", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdProgramTrapping", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdTicksMissed", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdVoterMissing", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdNodeDiverged", job="faulty", node="repaired"}', value: 1 }
          - { labels: '{alertname="LeaseholdNodeDiverged", job="faulty", node="since-its-start"}', value: 1 }
          - { labels: '{alertname="LeaseholdStateDisputed", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdLedgerStalled", job="faulty"}', value: 1 }
          - { labels: '{alertname="LeaseholdNodeDown", job="leasehold", node="ledger-2"}', value: 1 }

  # From 1m no block commits, and one voter keeps restarting and replaying its log.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="voter"}', values: 1x12 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 }
      - { series: 'leasehold_ledger_height{job="leasehold", instance="a", kind="voter"}', values: 0+12x12 18 stale 93 60 stale 76 18 stale 93 60 stale 76 18 stale 93 60 stale 76 18 stale 93 60 stale 76 18 stale 93 60 stale 76 18 stale 93 60 stale 76 }
      - { series: 'leasehold_ledger_role{job="leasehold", instance="a", kind="voter", role="recovering"}', values: 0x12 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="a", kind="voter"}', values: 1x12 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 }
      - { series: 'up{job="leasehold", instance="b", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="b", kind="voter"}', values: 1x12 0x40 }
      - { series: 'up{job="leasehold", instance="c", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="c", kind="voter"}', values: 1x12 0x40 }
      - { series: 'up{job="leasehold", instance="d", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="d", kind="voter"}', values: 1x12 0x40 }
      - { series: 'up{job="leasehold", instance="e", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="e", kind="voter"}', values: 1x12 0x40 }
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[28s]) == 6)
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="LeaseholdLedgerStalled"}', value: 1 }
          - { labels: '{alertname="LeaseholdVoterMissing"}', value: 1 }
          - { labels: '{alertname="LeaseholdNodeDown"}', value: 1 }

  # A voter restarts twice and replays its log, while another one's height advances.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="voter"}', values: 1x12 0x3 1x15 0x3 1x30 }
      - { series: 'leasehold_ledger_height{job="leasehold", instance="a", kind="voter"}', values: 0+12x12 stale _x3 10+50x3 250+12x11 stale _x3 10+90x3 490+12x26 }
      - { series: 'leasehold_ledger_role{job="leasehold", instance="a", kind="voter", role="recovering"}', values: 0x12 stale _x3 1x3 0x11 stale _x3 1x3 0x26 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="a", kind="voter"}', values: 1x12 stale _x3 0x3 1x11 stale _x3 0x3 1x26 }
      - { series: 'up{job="leasehold", instance="b", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="b", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="c", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="c", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="d", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="d", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="e", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="e", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_height{job="leasehold", instance="b", kind="voter"}', values: 0+12x60 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m, exp_samples: [] }

  # A new chain with lower heights replaces the old one at 1m, and has an election at 3m.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_height{job="leasehold", instance="a", kind="voter"}', values: 9000+12x11 0+12x48 }
      - { series: 'leasehold_ledger_role{job="leasehold", instance="a", kind="voter", role="recovering"}', values: 0x11 1 0x47 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="a", kind="voter"}', values: 1x11 0 1x22 0 1x23 }
      - { series: 'up{job="leasehold", instance="b", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="b", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="c", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="c", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="d", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="d", kind="voter"}', values: 1x60 }
      - { series: 'up{job="leasehold", instance="e", kind="voter"}', values: 1x60 }
      - { series: 'leasehold_ledger_has_leader{job="leasehold", instance="e", kind="voter"}', values: 1x60 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[210s])', eval_time: 5m, exp_samples: [] }

  # An upgrade starts at 1h, the node misses a scrape at 2h, and the finalization is at 26h.
  - interval: 2m
    input_series:
      - { series: 'leasehold_ledger_max_node_version{job="leasehold", instance="a"}', values: 6x29 7x29 stale 7x800 }
      - { series: 'leasehold_ledger_active_version{job="leasehold", instance="a"}', values: 6x59 stale 6x718 7x81 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="LeaseholdUpgradeUnfinished", alertstate="firing"})', eval_time: 24h50m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="LeaseholdUpgradeUnfinished", alertstate="firing"})', eval_time: 25h10m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: 'count(ALERTS{alertname="LeaseholdUpgradeUnfinished", alertstate="firing"})', eval_time: 26h10m, exp_samples: [] }

  # Archive a fails at 2m, and b stalls at 10m, when it also drops changes at its byte limit.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="archive"}', values: 1x23 0x200 }
      - { series: 'leasehold_archive_serving{job="leasehold", instance="a"}', values: 1x23 stale }
      - { series: 'leasehold_archive_height{job="leasehold", instance="a"}', values: 0+12x23 stale }
      - { series: 'up{job="leasehold", instance="b", kind="archive"}', values: 1x224 }
      - { series: 'leasehold_archive_serving{job="leasehold", instance="b"}', values: 1x224 }
      - { series: 'leasehold_archive_height{job="leasehold", instance="b"}', values: 0+12x119 1440x104 }
      - { series: 'leasehold_archive_gap{job="leasehold", instance="b"}', values: 0x119 1x104 }
      - { series: 'leasehold_unarchived_entries{job="leasehold", instance="c"}', values: 3x23 3+12x200 }
    promql_expr_test:
      - { expr: 'count by (alertname) (ALERTS{alertname=~".*(Archive|History).*", alertstate="firing"})', eval_time: 9m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertname=~".*(Archive|History).*", alertstate="firing"})'
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="LeaseholdArchiveBehind"}', value: 1 }
          - { labels: '{alertname="LeaseholdHistoryUnavailable"}', value: 1 }
          - { labels: '{alertname="LeaseholdHistoryShortened"}', value: 1 }

  # Archive a starts with a corrupt block, a read of b fails at 70m, and c is healthy.
  - interval: 1m
    input_series:
      - { series: 'leasehold_archive_read_errors_total{instance="a"}', values: 1x80 }
      - { series: 'leasehold_archive_read_errors_total{instance="b"}', values: 0x69 1x10 }
      - { series: 'leasehold_archive_read_errors_total{instance="c"}', values: 0x80 }
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertname="LeaseholdArchiveUnreadable", alertstate="firing"})'
        eval_time: 2m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
      - expr: 'count by (instance) (ALERTS{alertname="LeaseholdArchiveUnreadable", alertstate="firing"})'
        eval_time: 75m
        exp_samples: [{ labels: '{instance="b"}', value: 1 }]

  # From 10m on, archive a has a second hole, b evicts, and executor c is cut off and drops entries.
  - interval: 5s
    input_series:
      - { series: 'leasehold_archive_recordings_with_holes{instance="a"}', values: 1x119 2x104 }
      - { series: 'leasehold_archive_recording_evictions_total{instance="b"}', values: 3x119 4x104 }
      - { series: 'leasehold_executor_dropped_recording_bytes_total{instance="c"}', values: 0x119 9x104 }
      - { series: 'leasehold_executor_unarchived_recording_bytes{instance="c"}', values: 100x224 }
      - { series: 'leasehold_executor_connected_archives{instance="c"}', values: 2x119 0x104 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"LeaseholdRecordings.*"}', eval_time: 9m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertname=~"LeaseholdRecordings.*", alertstate="firing"})'
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="LeaseholdRecordingsIncomplete"}', value: 3 }
          - { labels: '{alertname="LeaseholdRecordingsNotArchived"}', value: 1 }

  # Relay a fails at 2m, when b takes its spectators, and b gets no blocks from 10m on.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="relay"}', values: 1x23 0x200 }
      - { series: 'leasehold_relay_current{job="leasehold", instance="a"}', values: 1x23 stale }
      - { series: 'leasehold_relay_spectators{job="leasehold", instance="a"}', values: 45x23 stale }
      - { series: 'leasehold_relay_max_spectators{job="leasehold", instance="a"}', values: 100x23 stale }
      - { series: 'up{job="leasehold", instance="b", kind="relay"}', values: 1x224 }
      - { series: 'leasehold_relay_current{job="leasehold", instance="b"}', values: 1x119 0x104 }
      - { series: 'leasehold_relay_spectators{job="leasehold", instance="b"}', values: 45x23 90x200 }
      - { series: 'leasehold_relay_max_spectators{job="leasehold", instance="b"}', values: 100x224 }
    promql_expr_test:
      - { expr: 'count by (alertname) (ALERTS{alertname=~".*Relays.*", alertstate="firing"})', eval_time: 1m50s, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertname=~".*Relays.*", alertstate="firing"})'
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="LeaseholdRelaysNearlyFull"}', value: 1 }]
      - expr: 'count by (alertname) (ALERTS{alertname=~".*Relays.*", alertstate="firing"})'
        eval_time: 13m
        exp_samples: [{ labels: '{alertname="LeaseholdRelaysUnavailable"}', value: 1 }]

  # The node "healthy" has a brief peak of everything, and "off" a limit of 0.
  - interval: 5s
    input_series:
      - { series: 'leasehold_resource_usage{node="healthy", resource="open_files"}', values: 79x100 99x4 79x20 }
      - { series: 'leasehold_resource_limit{node="healthy", resource="open_files"}', values: 100x130 }
      - { series: 'leasehold_resource_usage{node="off", resource="block_bytes"}', values: 5x130 }
      - { series: 'leasehold_resource_limit{node="off", resource="block_bytes"}', values: 0x130 }
      - { series: 'leasehold_resource_usage{node="high", resource="leases"}', values: 81x130 }
      - { series: 'leasehold_resource_limit{node="high", resource="leases"}', values: 100x130 }
      - { series: 'leasehold_resource_usage{node="full", resource="delegations"}', values: 0x108 96x22 }
      - { series: 'leasehold_resource_limit{node="full", resource="delegations"}', values: 100x130 }
      - { series: 'leasehold_certificate_expiry_seconds{node="healthy", certificate="public"}', values: 700000x130 }
      - { series: 'leasehold_certificate_expiry_seconds{node="expiring", certificate="public"}', values: 605000x130 }
      - { series: 'leasehold_certificate_expiry_seconds{node="invalid", certificate="public"}', values: 0x130 }
      - { series: 'leasehold_refused_connections_total{node="healthy"}', values: 0x60 900x70 }
      - { series: 'leasehold_refused_connections_total{node="refusing"}', values: 0+1x130 }
      - { series: 'leasehold_ledger_refusals_total{job="healthy", code="overloaded"}', values: 0+2x130 }
      - { series: 'leasehold_ledger_refusals_total{job="healthy", code="delegated"}', values: 0+900x130 }
      - { series: 'leasehold_ledger_refusals_total{job="ledger", code="overloaded"}', values: 0+10x130 }
      - { series: 'leasehold_executor_overloaded_transactions_total{job="healthy"}', values: 0+50x130 }
      - { series: 'leasehold_executor_applied_transactions_total{job="healthy"}', values: 0+9000x130 }
      - { series: 'leasehold_executor_overloaded_transactions_total{job="executor"}', values: 0+200x130 }
      - { series: 'leasehold_executor_applied_transactions_total{job="executor"}', values: 0+9000x130 }
      - { series: 'leasehold_ledger_expiries_total{job="healthy", cause="timed_out"}', values: 4x130 }
      - { series: 'leasehold_ledger_expiries_total{job="expiring", cause="timed_out"}', values: 0x100 1x30 }
      - { series: 'leasehold_ledger_height{job="sinks"}', values: 1000+12x130 }
      - { series: 'leasehold_sink_height{job="sinks", node="a", table="healthy"}', values: 990+12x130 }
      - { series: 'leasehold_sink_height{job="sinks", node="b", table="healthy"}', values: 0x130 }
      - { series: 'leasehold_sink_height{job="sinks", node="c", table="stalled"}', values: 900x130 }
    promql_expr_test:
      - expr: count by (alertname, job, node, table) (count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LeaseholdResourceNearlyFull", node="high"}', value: 1 }
          - { labels: '{alertname="LeaseholdResourceFull", node="full"}', value: 1 }
          - { labels: '{alertname="LeaseholdCertificateExpiring", node="expiring"}', value: 1 }
          - { labels: '{alertname="LeaseholdCertificateExpiring", node="invalid"}', value: 1 }
          - { labels: '{alertname="LeaseholdConnectionsRefused", node="refusing"}', value: 1 }
          - { labels: '{alertname="LeaseholdRequestsRefused", job="ledger"}', value: 1 }
          - { labels: '{alertname="LeaseholdRequestsRefused", job="executor"}', value: 1 }
          - { labels: '{alertname="LeaseholdDelegationsExpired", job="expiring"}', value: 1 }
          - { labels: '{alertname="LeaseholdSinkBehind", job="sinks", table="stalled"}', value: 1 }

  # One disk gains 12% an hour, one 0.6%, and one is still mostly empty.
  - interval: 1m
    input_series:
      - { series: 'leasehold_resource_usage{node="fast", resource="disk_bytes"}', values: 5500+20x30 }
      - { series: 'leasehold_resource_limit{node="fast", resource="disk_bytes"}', values: 10000x30 }
      - { series: 'leasehold_resource_usage{node="slow", resource="disk_bytes"}', values: 7000+1x30 }
      - { series: 'leasehold_resource_limit{node="slow", resource="disk_bytes"}', values: 10000x30 }
      - { series: 'leasehold_resource_usage{node="new", resource="disk_bytes"}', values: 0+100x30 }
      - { series: 'leasehold_resource_limit{node="new", resource="disk_bytes"}', values: 10000x30 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="LeaseholdDiskFillingUp", node="fast"}', value: 1 }]

  # The last voter's pod is deleted at 1m.
  - interval: 5s
    input_series:
      - { series: 'up{job="leasehold", instance="a", kind="voter"}', values: 1x12 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="LeaseholdLedgerStalled"}', value: 1 }]
