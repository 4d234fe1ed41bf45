//! Checkpoint models. Each lease names up to two, and one that no lease names is removed.
//!
//! A lease without a model gets the latest that any executor published, so a new or idle executor
//! encodes well from its first checkpoint, and a large fleet uploads one model instead of many.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use leasehold_model::Model;
use leasehold_protocol::{
    Checkpoint, CheckpointResult, Effect, Error, Height, LeaseEvent, LeaseId, ModelSlot, RecordSet,
};

use super::PendingBlock;
use crate::State;
use crate::store::{ByteMap, compute_digest, encode_tuple};

/// The digest of a model's encoding.
type ModelKey = [u8; 16];
/// An entry of `Maps::lease_models`: by slot, the height of the publication and the model.
type LeaseModels = [Option<(Height, ModelKey)>; 2];

/// The decoded form of `Maps::models`. It is no part of the state, and is rebuilt after a load.
pub(crate) type DecodedModels = Arc<BTreeMap<ModelKey, Arc<LazyModel>>>;

/// Is decoded by `State::decode_models`, or else by the first checkpoint that uses it.
pub(crate) struct LazyModel {
    encoding: Bytes,
    decoded: OnceLock<Result<Model, Error>>,
}

impl LazyModel {
    /// The copy keeps the model from holding on to its whole block.
    fn new(encoding: &[u8]) -> Arc<Self> {
        Arc::new(Self { encoding: Bytes::copy_from_slice(encoding), decoded: OnceLock::new() })
    }

    fn decode_model(&self) -> Result<&Model, Error> {
        let result = self.decoded.get_or_init(|| Model::from_encoding(self.encoding.clone()));
        result.as_ref().map_err(Error::clone)
    }
}

/// The decoded models of one lease, by slot.
pub(super) struct SlotModels([Option<(ModelKey, Arc<LazyModel>)>; 2]);

impl PartialEq for SlotModels {
    fn eq(&self, other: &Self) -> bool {
        let get_keys = |models: &Self| models.0.each_ref().map(|slot| Some(slot.as_ref()?.0));
        get_keys(self) == get_keys(other)
    }
}

impl SlotModels {
    /// Applies a checkpoint of `lease` to `base`, and verifies its checksum.
    pub fn decode_checkpoint(
        &self,
        lease: LeaseId,
        checkpoint: &Checkpoint,
        base: &RecordSet,
    ) -> Result<CheckpointResult, Error> {
        let Some(slot) = checkpoint.model else { return checkpoint.apply_to(base) };
        let (_, model) = (self.0[slot as usize].as_ref())
            .ok_or_else(|| Error::NotFound(format!("the {slot:?} model of lease {lease}")))?;
        let (records, changed) = model.decode_model()?.apply_delta(
            base,
            checkpoint.transaction_count,
            &checkpoint.delta,
        )?;
        checkpoint.verify_result(records, changed)
    }
}

impl State {
    pub(super) fn get_slot_models(&self, lease: LeaseId) -> SlotModels {
        let find_decoded = |(_, key)| (key, self.decoded_models[&key].clone());
        SlotModels(self.get_lease_models(lease).map(|slot| slot.map(find_decoded)))
    }

    pub fn has_undecoded_models(&self) -> bool {
        self.decoded_models.values().any(|model| model.decoded.get().is_none())
    }

    /// Spares later blocks that work. It changes no result, and any thread may call it.
    pub fn decode_models(&self) {
        self.decoded_models.values().for_each(|model| drop(model.decode_model()));
    }

    /// Fills `decoded_models` in a state that was loaded from a snapshot.
    pub(super) fn index_models(&mut self) {
        if self.decoded_models.len() < self.maps.models.len() {
            let index_entry = |(key, encoding): (&[u8], &[u8])| {
                (key.try_into().expect("the key is a digest"), LazyModel::new(encoding))
            };
            self.decoded_models =
                Arc::new(self.maps.models.iterate_from(&[]).map(index_entry).collect());
        }
    }

    fn get_lease_models(&self, lease: LeaseId) -> LeaseModels {
        self.maps.lease_models.get_decoded(&encode_tuple(&[lease.0])).unwrap_or_default()
    }

    fn iterate_used_models(&self) -> impl Iterator<Item = (Height, ModelKey)> {
        let entries = self.maps.lease_models.iterate_from(&[]);
        entries.flat_map(|(_, value)| ByteMap::decode_stored::<LeaseModels>(value)).flatten()
    }

    fn remove_model_if_unused(&mut self, key: ModelKey) {
        if !self.iterate_used_models().any(|(_, used)| used == key) {
            self.maps.models.remove(&key);
            Arc::make_mut(&mut self.decoded_models).remove(&key);
        }
    }

    pub(super) fn remove_lease_models(&mut self, lease: LeaseId) {
        let models = self.get_lease_models(lease);
        self.maps.lease_models.remove(&encode_tuple(&[lease.0]));
        models.into_iter().flatten().for_each(|(_, key)| self.remove_model_if_unused(key));
    }
}

impl PendingBlock {
    pub(super) fn apply_publish_model(
        &mut self,
        lease: LeaseId,
        slot: ModelSlot,
        encoding: &[u8],
    ) -> Result<Effect, Error> {
        let entry = (self.get_height(), compute_digest(&encoding).to_le_bytes());
        self.state.maps.models.insert(&entry.1, encoding);
        Arc::make_mut(&mut self.state.decoded_models)
            .entry(entry.1)
            .or_insert_with(|| LazyModel::new(encoding));
        self.assign_model(lease, slot, entry);
        let leases = self.state.iterate_leases().map(|lease| lease.info.id);
        let leases: Vec<_> =
            leases.filter(|&id| self.state.get_lease_models(id) == [None; 2]).collect();
        leases.into_iter().for_each(|other| self.assign_model(other, ModelSlot::First, entry));
        Ok(Effect::Done)
    }

    /// Gives a new lease the latest model.
    pub(super) fn inherit_model(&mut self, lease: LeaseId) {
        if let Some(entry) = self.state.iterate_used_models().max() {
            self.assign_model(lease, ModelSlot::First, entry);
        }
    }

    fn assign_model(&mut self, lease: LeaseId, slot: ModelSlot, entry: (Height, ModelKey)) {
        let mut models = self.state.get_lease_models(lease);
        let replaced = models[slot as usize].replace(entry);
        self.state.maps.lease_models.insert_encoded(&encode_tuple(&[lease.0]), &models);
        replaced.inspect(|&(_, key)| self.state.remove_model_if_unused(key));
        let encoding = self.state.decoded_models[&entry.1].encoding.clone();
        self.log.push_event(lease, LeaseEvent::ModelStored { slot, encoding });
    }
}
