# The `node` label comes from the scrape configuration that `leasehold init` writes.
# Every ledger node reports the chain's metrics, so the rules take them from the leader.
groups:
  - name: leasehold
    rules:
      - record: leasehold:leader
        expr: leasehold_ledger_role{role="leader"} == 1

      - alert: LeaseholdCommitLagHigh
        expr: max by (job) (leasehold_executor_commit_lag_seconds) > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Applied transactions wait more than 30 s to commit, and a crash rolls back as much.

      - alert: LeaseholdLeaseMarginLow
        expr: >-
          max by (job) (
            avg_over_time(leasehold_ledger_min_lease_margin_seconds[1m])
            and on (job, instance) leasehold:leader
            and on (job, instance) min_over_time(leasehold_ledger_leases[1m]) > 0
          ) < 3
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: An executor renews its lease late, and its delegations may be reverted.

      # Periodic checkpoints take whatever budget is left, so they do not count.
      - alert: LeaseholdProbesBlocked
        expr: count by (job) (leasehold_executor_probing_voters == 0 and leasehold_executor_lease > 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} executors get no probes. Open the voters' client port for UDP."

      - alert: LeaseholdBudgetUseHigh
        expr: >-
          sum by (job) (
            rate(leasehold_ledger_writes_total{class!="periodic"}[2m])
            and on (job, instance) leasehold:leader
          ) / max by (job) (leasehold_ledger_budget_writes_per_second) > 0.6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Work other than periodic checkpoints uses more than 60% of the write budget.

      - alert: LeaseholdStateNearlyFull
        expr: >-
          max by (job) (
            sum without (kind) (leasehold_ledger_state_bytes)
            / ignoring (kind) leasehold_ledger_state_limit_bytes
          ) > 0.8
          or max by (job) (
            leasehold_ledger_state_memory_bytes / leasehold_ledger_state_memory_limit_bytes
          ) > 0.8
        labels: { severity: critical }
        annotations:
          summary: The state is above 80% of a limit, at which every principal's growth is refused.

      - alert: LeaseholdQuotaNearlyFull
        expr: >-
          max by (job, principal) (
            leasehold_ledger_principal_state_bytes / leasehold_ledger_principal_quota_bytes
          ) > 0.8
          or max by (job, principal) (
            leasehold_ledger_principal_memory_bytes / leasehold_ledger_principal_memory_quota_bytes
          ) > 0.8
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.principal }} uses over 80% of a quota, at which its growth is refused."

      - alert: LeaseholdUpgradeUnfinished
        expr: >-
          max by (job) (max_over_time(leasehold_ledger_max_node_version[5m]))
          > max by (job) (max_over_time(leasehold_ledger_active_version[5m]))
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: The cluster has been mixed or unfinalized for a day. See `leasehold upgrade status`.

      - alert: LeaseholdDelegationsReverted
        expr: max by (job, reason) (increase(leasehold_ledger_reverts_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Delegations were reverted ({{ $labels.reason }})."

      # An application may also end its matches in this way.
      - alert: LeaseholdDelegationsExpired
        expr: max by (job, cause) (increase(leasehold_ledger_expiries_total[5m])) > 0
        labels: { severity: info }
        annotations:
          summary: "A deadline ended delegations ({{ $labels.cause }})."

      - alert: LeaseholdDelegationsUnprotected
        expr: max by (job) (leasehold_ledger_unprotected_delegations and on (job, instance) leasehold:leader) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} delegations asked for a standby and have none."

      - alert: LeaseholdRegionSaturated
        expr: min by (job) (leasehold_ledger_min_region_headroom and on (job, instance) leasehold:leader) < 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The executors of a region refuse new delegations because of their load, or soon will."

      # A program's series appears with its first fault, which `increase` alone would miss.
      - record: leasehold:recent_program_faults
        expr: >-
          sum by (job, program, kind) (
            (leasehold_executor_program_faults_total unless leasehold_executor_program_faults_total offset 5m)
            or increase(leasehold_executor_program_faults_total[5m])
          ) > 0

      - alert: LeaseholdProgramFailed
        expr: leasehold:recent_program_faults{kind="failed_match"}
        labels: { severity: critical }
        annotations:
          summary: "Matches of program {{ $labels.program }} have stopped. Resume them within 10 minutes."

      - alert: LeaseholdProgramTrapping
        expr: leasehold:recent_program_faults{kind="trap"}
        labels: { severity: warning }
        annotations:
          summary: "Calls of program {{ $labels.program }} trap."

      # One failover misses a few ticks, and counts for only 5 minutes.
      - alert: LeaseholdTicksMissed
        expr: leasehold:recent_program_faults{kind="missed_tick"}
        for: 6m
        labels: { severity: warning }
        annotations:
          summary: "Matches of program {{ $labels.program }} keep missing ticks."

      # Without a leader nobody counts the current voters, so those that answer are counted too,
      # and those that know a leader, because a voter that keeps restarting answers at times.
      - alert: LeaseholdVoterMissing
        expr: >-
          max by (job) (leasehold_ledger_current_voters and on (job, instance) leasehold:leader) < 5
          or sum by (job) (up{job="leasehold", kind="voter"}) < 5
          or sum by (job) (leasehold_ledger_has_leader{kind="voter"}) < 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} of 5 voters are current. Do not restart another."

      # A voter keeps 16 GiB of log for it by default, which is about half an hour of full blocks.
      - alert: LeaseholdArchiveBehind
        expr: >-
          max by (job) (leasehold_unarchived_entries) > 750
          or min by (job) (leasehold_archive_serving) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An archive is down, loading, or over 5 minutes behind.

      - alert: LeaseholdHistoryUnavailable
        expr: >-
          count by (job) (up{job="leasehold", kind="archive"})
          unless count by (job) (leasehold_archive_serving == 1 and changes(leasehold_archive_height[20s]) > 0)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No archive serves new changes, so their consumers wait.

      - alert: LeaseholdHistoryShortened
        expr: leasehold_archive_gap == 1 or leasehold_archive_block_gap == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has fewer changes or blocks than its retention asks for."

      # Corruption at the start gives a new series its first value.
      - alert: LeaseholdArchiveUnreadable
        expr: >-
          increase(leasehold_archive_read_errors_total[1h]) > 0
          or (leasehold_archive_read_errors_total > 0 unless leasehold_archive_read_errors_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has found corrupt data, or cannot read its disk."

      - alert: LeaseholdRecordingsIncomplete
        expr: >-
          leasehold_archive_recordings_with_holes > min_over_time(leasehold_archive_recordings_with_holes[1h])
          or increase(leasehold_archive_recording_evictions_total[1h]) > 0
          or increase(leasehold_executor_dropped_recording_bytes_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has a new hole in a recording, or has reached a byte limit for them."

      - alert: LeaseholdRecordingsNotArchived
        expr: leasehold_executor_unarchived_recording_bytes > 0 and leasehold_executor_connected_archives == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} reaches no archive, so it has recorded entries only in memory."

      - alert: LeaseholdRelaysNearlyFull
        expr: >-
          sum by (job) (leasehold_relay_spectators)
          > 0.8 * sum by (job) (leasehold_relay_max_spectators and leasehold_relay_current == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Spectators take over 80% of the connections of the relays that serve.

      - alert: LeaseholdRelaysUnavailable
        expr: count by (job) (up{job="leasehold", kind="relay"}) unless count by (job) (leasehold_relay_current == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No relay admits spectators, because each is down or gets no blocks.

      # docs/guides/monitoring.md lists the resources. One that is switched off has the limit 0.
      - record: leasehold:resource_use
        expr: leasehold_resource_usage / (leasehold_resource_limit > 0)

      - alert: LeaseholdResourceNearlyFull
        expr: leasehold:resource_use > 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} uses over 80% of its limit on {{ $labels.resource }}."

      - alert: LeaseholdResourceFull
        expr: leasehold:resource_use > 0.95
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} uses over 95% of its limit on {{ $labels.resource }}."

      # Compactions make the use swing, so only a disk that is already half full counts.
      - alert: LeaseholdDiskFillingUp
        expr: >-
          leasehold:resource_use{resource="disk_bytes"} > 0.5
          and predict_linear(leasehold:resource_use{resource="disk_bytes"}[1h], 6 * 3600) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At its present rate, the disk of {{ $labels.node }} is full within 6 hours."

      - alert: LeaseholdCertificateExpiring
        expr: leasehold_certificate_expiry_seconds - time() < 7 * 86400
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.node }} expires within 7 days, or is invalid."

      - alert: LeaseholdConnectionsRefused
        expr: rate(leasehold_refused_connections_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} keeps refusing {{ $labels.resource }}, in all or from one host."

      # This covers the queues that fill and empty between two scrapes, and max_checkpoint_interval_s.
      - alert: LeaseholdRequestsRefused
        expr: >-
          sum by (job) (rate(leasehold_ledger_refusals_total{code="overloaded"}[1m])) > 1
          or sum by (job) (rate(leasehold_executor_overloaded_transactions_total[1m]))
          > 1 + 0.01 * sum by (job) (rate(leasehold_executor_applied_transactions_total[1m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Requests keep getting `overloaded`.

      # Of several sinks for one table, one is enough.
      - alert: LeaseholdSinkBehind
        expr: >-
          max by (job) (leasehold_ledger_height)
          - on (job) group_right max by (job, table) (leasehold_sink_height) > 750
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The table {{ $labels.table }} is loading, or over 5 minutes behind."

      # A repair can take less than a scrape interval, so the counter keeps the alert for an hour.
      - alert: LeaseholdNodeDiverged
        expr: leasehold_ledger_diverged == 1 or increase(leasehold_ledger_divergences_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} computed another state than three voters. No client saw it."

      - alert: LeaseholdStateDisputed
        expr: max by (job) (leasehold_ledger_disputed) == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No three voters have computed the same state, so the chain waits.

      # The height of a node that replays its log changes too, but exceeds no earlier one. Nor does
      # that of a new chain, so a node that advances after its recovery also counts as progress.
      # A pod that is not scheduled is no target, so all voters can also vanish.
      - alert: LeaseholdLedgerStalled
        expr: >-
          max by (job) (changes(leasehold_ledger_height[20s])) == 0
          or max by (job) (up{job="leasehold", kind="voter"}) == 0
          or (
            count by (job) (last_over_time(up{job="leasehold", kind="voter"}[1h]))
            unless count by (job) (up{job="leasehold", kind="voter"})
          )
          or (
            max by (job) (max_over_time(leasehold_ledger_height[20s]))
              <= max by (job) (max_over_time(leasehold_ledger_height[1h] offset 20s))
            unless on (job) (
              changes(leasehold_ledger_height[20s]) > 0
              and resets(leasehold_ledger_height[20s]) == 0
              and on (job, instance) min_over_time(up[20s]) == 1
              and on (job, instance) max_over_time(leasehold_ledger_role{role="recovering"}[20s]) == 0
            )
          )
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: The ledger commits no blocks.

      # One restart changes `up` twice at most.
      - alert: LeaseholdNodeDown
        expr: up{job="leasehold"} == 0 or changes(up{job="leasehold"}[3m]) >= 8
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} does not answer, or keeps restarting."
