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
        let change = if context.rng.random_ratio(1, 6) {
            QuotaChange::Chain(state.get_chain_quota().usage.get_total_bytes() + free_bytes)
        } else {
            let usage = state.get_quota(get_principal_id(self.process)).usage;
            let limit_bytes = Some(usage.get_total_bytes() + free_bytes);
            QuotaChange::Principal { name: get_principal_name(self.process), limit_bytes }
        };
        self.submit_quota(context, now, change);
    }

    /// Restores this owner's quota and the chain's, if they are tight.
    pub(super) fn restore_quotas(&mut self, context: &mut Context, now: Time) {
        let state = context.checker.get_state();
        let parameters = *state.get_parameters();
        let own_bytes = state.get_quota(get_principal_id(self.process)).limit_bytes;
        if state.get_chain_quota().limit_bytes < parameters.max_state_bytes {
            self.submit_quota(context, now, QuotaChange::Chain(parameters.max_state_bytes));
        }
        if own_bytes < parameters.default_quota_bytes {
            let name = get_principal_name(self.process);
            self.submit_quota(context, now, QuotaChange::Principal { name, limit_bytes: None });
        }
    }
}
