//! The publication of checkpoint models.
//!
//! A lease without a model gets the latest that any executor published, so a new or idle executor
//! encodes well from its first checkpoint, and a large fleet uploads one model instead of many.

use leasehold_model::PATTERN_FORMAT;
use leasehold_protocol::{Effect, Error, LeaseEvent, LeaseId, ModelSlot};

use super::PendingBlock;
use crate::tables::models::Publication;

impl PendingBlock {
    pub(super) fn apply_publish_model(
        &mut self,
        lease: LeaseId,
        slot: ModelSlot,
        encoding: &[u8],
    ) -> Result<Effect, Error> {
        if encoding.first() == Some(&PATTERN_FORMAT)
            && !self.state.get_rules().accepts_pattern_models
        {
            let message = format!("a model of format {PATTERN_FORMAT} needs block version 6");
            return Err(Error::Invalid(message));
        }
        let publication = self.state.maps.models.insert_model(self.block.height, encoding);
        self.assign_model(lease, slot, publication);
        let models = &self.state.maps.models;
        if models.count_leases() < self.state.leases.len() {
            let ids = self.state.iterate_leases().map(|lease| lease.info.id);
            for id in ids.filter(|&id| !models.has_model(id)).collect::<Vec<_>>() {
                self.assign_model(id, ModelSlot::First, publication);
            }
        }
        Ok(Effect::Done)
    }

    /// Gives a new lease the latest model.
    pub(super) fn inherit_model(&mut self, lease: LeaseId) {
        if let Some(publication) = self.state.maps.models.find_latest() {
            self.assign_model(lease, ModelSlot::First, publication);
        }
    }

    fn assign_model(&mut self, lease: LeaseId, slot: ModelSlot, publication: Publication) {
        let encoding = self.state.maps.models.assign_model(lease, slot, publication);
        self.log.push_event(lease, LeaseEvent::ModelStored { slot, encoding });
    }
}
