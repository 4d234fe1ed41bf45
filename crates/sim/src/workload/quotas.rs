//! Owners whose quota, or the chain's, leaves little or no room for growth.

use leasehold_protocol::{Body, QuotaChange, Time};
use rand::Rng;

use super::{Request, Workload};
use crate::cluster::draw_element;
use crate::context::Context;
use crate::genesis::{get_principal_id, get_principal_name};

impl Workload {
    fn submit_quota(&mut self, context: &mut Context, now: Time, change: QuotaChange) {
        self.submit_body(context, now, Body::SetQuota(change), Request::Control);
    }

    pub(super) fn tighten_quota(&mut self, context: &mut Context, now: Time) {
        context.increment_counter("client.quota_tightened");
        let free_bytes = draw_element(&mut context.rng, &[0, 500, 5_000, 50_000]);
        let state = context.checker.get_state();
        let (name, quota) =
            (get_principal_name(self.process), state.get_quota(get_principal_id(self.process)));
        let (own_usage, chain_usage) = (quota.usage, state.get_chain_quota().usage);
        let limits_memory = state.get_height().0.is_multiple_of(3);
        let change = match (context.rng.random_ratio(1, 6), limits_memory) {
            (true, _) => QuotaChange::Chain(chain_usage.get_total_bytes() + free_bytes),
            (false, false) => QuotaChange::Principal {
                name,
                limit_bytes: Some(own_usage.get_total_bytes() + free_bytes),
            },
            (false, true) => QuotaChange::PrincipalMemory {
                name,
                limit_bytes: Some(own_usage.get_memory_bytes() + free_bytes),
            },
        };
        self.submit_quota(context, now, change);
    }

    /// Restores this owner's quota and the chain's, if they are tight.
    pub(super) fn restore_quotas(&mut self, context: &mut Context, now: Time) {
        let state = context.checker.get_state();
        let parameters = *state.get_parameters();
        let (chain, own) =
            (state.get_chain_quota(), state.get_quota(get_principal_id(self.process)));
        if chain.limit_bytes < parameters.max_state_bytes {
            self.submit_quota(context, now, QuotaChange::Chain(parameters.max_state_bytes));
        }
        let (name, limit_bytes) = (get_principal_name(self.process), None);
        if own.limit_bytes < parameters.default_quota_bytes {
            self.submit_quota(context, now, QuotaChange::Principal { name, limit_bytes });
        } else if own.memory_limit_bytes < parameters.default_quota_bytes {
            self.submit_quota(context, now, QuotaChange::PrincipalMemory { name, limit_bytes });
        }
    }
}
