//! The execution rules that have changed, each with the block version that introduced it.
//!
//! A block of an earlier version must keep its original effects, error messages in receipts
//! included, because logs record the state hashes. `tests/state_machine/migration.rs` checks that.

use leasehold_protocol::BlockVersion;

macro_rules! define_rules {
    ($($(#[$attribute:meta])* $rule:ident: $version:ident,)*) => {
        /// Whether each rule applies to the blocks of one version.
        pub struct Rules {
            $($(#[$attribute])* pub $rule: bool,)*
        }

        impl Rules {
            #[inline(always)]
            pub fn new(version: BlockVersion) -> Self {
                Self { $($rule: version >= BlockVersion::$version,)* }
            }
        }
    };
}

define_rules! {
    // Blocks and admission
    records_history: Four,
    summarizes_fleet_load: Four,
    fits_default_limits: Three,
    skips_lost_ids: Five,
    hashes_tables_by_name: Six,
    bundles_commits: Four,
    charges_receipts: Three,
    extends_commit_validity: Five,
    limits_duration: Three,
    charges_records: Three,
    limits_copied_pages: Five,
    limits_quota_reserve: Five,
    tracks_allowances: Six,
    separates_memory_limits: Six,
    inherits_claims_once: Seven,

    // Leases and placement
    checks_executor_versions: Six,
    records_zones: Six,
    records_public_addresses: Six,
    claims_executor_names: Three,
    expires_silent_leases: Five,
    expires_leases_by_clock: Six,
    unranks_ended_leases: Four,
    avoids_only_host_failures: Five,
    rebalances_leases: Four,
    checks_switch_capacity: Five,
    replaces_standbys: Four,
    scales_group_count: Four,

    // Checkpoints
    records_utilization: Four,
    stores_program_errors: Four,
    upgrades_programs: Six,
    accepts_fence_checkpoints: Five,
    uses_latest_models: Four,
    accepts_pattern_models: Six,

    // Names and the life cycle
    attributes_dropped_outcomes: Three,
    tracks_used_names: Three,
    digests_whole_requests: Four,
    counts_transferred_bytes: Three,
    paces_grants: Three,
    postpones_ticks_after_restore: Five,
    records_recoveries: Five,
    retains_split_rows: Three,
    limits_retention_after_recovery: Five,
    settles_prefix_keys: Four,
    limits_prefix_keys: Four,
    offers_recoveries: Six,
    recovers_forbidden_credits: Seven,
    keeps_expired_primaries: Seven,
    recovers_revoked_delegations: Seven,
    recovers_through_standbys: Seven,
    accepts_detachment_by_standby: Seven,

    // Revokes
    refuses_failed_single_requests: Five,
    follows_moves: Five,
    merges_unreachable_reports: Four,
    spares_promoted_delegations: Five,
    administrators_reclaim: Three,
    indexes_withdrawn_delegations: Five,
    revokes_on_withdrawal: Three,
    records_revoke_author: Six,
    extends_protected_revokes: Six,

    // Joins
    remembers_additions: Four,
    reports_needed_capacity: Four,
    counts_promoted_bytes: Five,
    tracks_deposit_targets: Five,
    indexes_deposits: Five,
    marks_repeated_joins: Six,

    // Payments
    checks_final_credits: Five,
    queues_final_credits: Five,
    checks_remainder_permission: Five,
    follows_remainder_chains: Five,
    resolves_refund_targets_late: Five,
    meters_payments: Four,
    meters_rewritten_pages: Five,
    skips_freed_refund_sources: Five,
    funds_chained_refunds: Five,
    pays_queued_payments_first: Six,

    // Private records
    refuses_overlapping_transfers: Three,
    hides_private_growth: Five,
    redacts_locked_keys: Five,
    protects_resumable_private_records: Five,
    fixes_public_keys: Six,
    hides_queued_deletions: Seven,
    tracks_unopened_slots: Seven,
}
