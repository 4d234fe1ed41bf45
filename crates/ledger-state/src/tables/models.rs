//! Checkpoint models. Each lease names up to two, and one that no lease names is removed.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use leasehold_model::Model;
use leasehold_protocol::limits::MODEL_PART_BYTES;
use leasehold_protocol::{
    Checkpoint, CheckpointResult, Error, Height, LeaseId, ModelSlot, RecordSet,
};

use crate::State;
use crate::store::{ByteMap, MapRef, MapSet, compute_digest, define_map_set, encode_tuple};

define_map_set! {
    struct Models {
        /// [`ModelKey`] to the model's encoding.
        models: ByteMap,
        /// `(lease)` to the [`Publication`] in each slot, for the leases that have one.
        lease_models: ByteMap,
        decoded: DecodedModels,
    }
}

/// The digest of a model's encoding.
type ModelKey = [u8; 16];
/// A stored model, with the height at which an executor published it.
pub type Publication = (Height, ModelKey);

/// The decoded form of `Models::models`. It is no part of the state, and is rebuilt after a load.
#[derive(Clone, Default)]
struct DecodedModels(Arc<BTreeMap<ModelKey, Arc<LazyModel>>>);

impl MapSet for DecodedModels {
    fn append_maps<'a>(&'a self, _: &str, _: &mut Vec<(&'static str, MapRef<'a>)>) {}

    fn append_maps_mut<'a>(&'a mut self, _: &str, _: &mut Vec<(&'static str, &'a mut ByteMap)>) {}
}

/// Is decoded by `State::decode_models`, or else by the first checkpoint that uses it.
struct LazyModel {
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
#[derive(Clone)]
pub struct SlotModels([Option<(ModelKey, Arc<LazyModel>)>; 2]);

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
    pub fn find_model_part(&self, lease: LeaseId, slot: ModelSlot, offset: u32) -> Option<Bytes> {
        let (_, key) = self.maps.models.get_publications(lease)[slot as usize]?;
        let encoding = &self.maps.models.decoded.0[&key].encoding;
        let start = encoding.len().min(offset as usize);
        Some(encoding.slice(start..encoding.len().min(start + MODEL_PART_BYTES)))
    }

    pub fn has_undecoded_models(&self) -> bool {
        self.maps.models.decoded.0.values().any(|model| model.decoded.get().is_none())
    }

    /// Spares later blocks that work. It changes no result, and any thread may call it.
    pub fn decode_models(&self) {
        self.maps.models.decoded.0.values().for_each(|model| drop(model.decode_model()));
    }
}

impl Models {
    /// Fills `decoded` in a state that was loaded from a snapshot.
    pub fn index_models(&mut self) {
        if self.decoded.0.len() < self.models.len() {
            let index_entry = |(key, encoding): (&[u8], &[u8])| {
                (key.try_into().expect("the key is a digest"), LazyModel::new(encoding))
            };
            self.decoded.0 = Arc::new(self.models.iterate_from(&[]).map(index_entry).collect());
        }
    }

    pub fn get_slot_models(&self, lease: LeaseId) -> SlotModels {
        let find_decoded = |(_, key)| (key, self.decoded.0[&key].clone());
        SlotModels(self.get_publications(lease).map(|slot| slot.map(find_decoded)))
    }

    /// Counts the leases that have a model.
    pub fn count_leases(&self) -> usize {
        self.lease_models.len()
    }

    pub fn has_model(&self, lease: LeaseId) -> bool {
        self.get_publications(lease) != [None; 2]
    }

    pub fn find_latest(&self) -> Option<Publication> {
        self.iterate_publications().max()
    }

    /// The caller assigns the result to a lease.
    pub fn insert_model(&mut self, height: Height, encoding: &[u8]) -> Publication {
        let key = compute_digest(&encoding).to_le_bytes();
        self.models.insert(&key, encoding);
        Arc::make_mut(&mut self.decoded.0).entry(key).or_insert_with(|| LazyModel::new(encoding));
        (height, key)
    }

    /// Returns the model's encoding.
    pub fn assign_model(
        &mut self,
        lease: LeaseId,
        slot: ModelSlot,
        publication: Publication,
    ) -> Bytes {
        let mut publications = self.get_publications(lease);
        let replaced = publications[slot as usize].replace(publication);
        self.lease_models.insert_encoded(&encode_tuple(&[lease.0]), &publications);
        if let Some((_, key)) = replaced {
            self.remove_if_unused(key);
        }
        self.decoded.0[&publication.1].encoding.clone()
    }

    pub fn remove_lease(&mut self, lease: LeaseId) {
        let publications = self.get_publications(lease);
        self.lease_models.remove_tuple(&[lease.0]);
        publications.into_iter().flatten().for_each(|(_, key)| self.remove_if_unused(key));
    }

    fn get_publications(&self, lease: LeaseId) -> [Option<Publication>; 2] {
        self.lease_models.get_decoded(&encode_tuple(&[lease.0])).unwrap_or_default()
    }

    fn iterate_publications(&self) -> impl Iterator<Item = Publication> {
        let values = self.lease_models.iterate_from(&[]).map(|(_, value)| value);
        values.flat_map(ByteMap::decode_stored::<[Option<Publication>; 2]>).flatten()
    }

    fn remove_if_unused(&mut self, key: ModelKey) {
        if !self.iterate_publications().any(|(_, used)| used == key) {
            self.models.remove(&key);
            Arc::make_mut(&mut self.decoded.0).remove(&key);
        }
    }
}
