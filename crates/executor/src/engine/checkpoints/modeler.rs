//! Encodes deltas, with the lease's model if that is shorter, and decides when to learn a better one.
//!
//! The ledger keeps two models per lease. The executor uses the one that its feed named last, and
//! publishes into the other slot, so a checkpoint in flight keeps its model.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::{Change, Model, ModelEncoder, Sample, improve_model};
use leasehold_protocol::limits::ITEMS_PER_WRITE;
use leasehold_protocol::{Budget, DeltaEncoder, Height, LeaseId, ModelSlot};

use super::sampler::{MAX_MODELED_BYTES, Sampler};
use crate::engine::state::delegations::Delegations;

/// Sixteen times the largest model, so models take at most about 6% of what deltas do.
pub const DEFAULT_TRAINING_BYTES: u64 = 1024 * 1024;
/// The first training needs 1 to this many parts of the usual bytes, depending on the lease. All
/// leases inherit the first model, so the earliest of a large fleet trains it for the others.
const FIRST_TRAINING_PARTS: u64 = 16;
/// What a checkpoint usually has besides its delta.
const HEADER_BYTES: usize = 10;
/// The pause before sampling quadruples while trainings find no better model. With the sampling, it
/// outlasts both a `PublishModel` and the commits that name the model which that replaces.
const MIN_PAUSE_BLOCKS: u64 = 8;
const MAX_PAUSE_BLOCKS: u64 = 1500;
/// One in this many checkpoints that seem to suit the model is also encoded without it. If that is
/// shorter, the same is done for all of the next `FULL_AUDIT_COUNT`.
const AUDIT_PERIOD: u32 = 32;
const FULL_AUDIT_COUNT: u32 = 1024;
pub(in crate::engine) const PUBLICATION_VALIDITY_BLOCKS: u64 = 10;

/// Work for another thread: see [`Engine::poll_training_job`](crate::engine::Engine::poll_training_job).
pub struct TrainingJob {
    samples: Vec<Sample>,
    present: Option<Arc<Model>>,
    free_bytes: usize,
}

impl TrainingJob {
    /// Takes up to a few seconds. Returns the encoding of a better model, if it finds one.
    pub fn run(self) -> Option<Bytes> {
        let model = improve_model(self.samples, self.present.as_deref(), self.free_bytes)?;
        Some(model.get_encoding().clone())
    }
}

#[derive(Default)]
enum Phase {
    #[default]
    Waiting,
    Sampling(Sampler),
    /// The driver has yet to take the job.
    Ready(TrainingJob),
    Training,
    Trained(Option<Bytes>),
}

/// Totals of some checkpoints.
#[derive(Clone, Copy, Default)]
struct Traffic {
    checkpoint_count: u64,
    delta_bytes: u64,
}

impl Traffic {
    fn get_mean_bytes(self) -> u64 {
        self.delta_bytes / self.checkpoint_count.max(1)
    }
}

/// Finds the data for which the plain delta's tables beat a model that halves the changed bytes.
#[derive(Default)]
struct Audit {
    skipped_count: u32,
    /// The next checkpoints that are all compared.
    full_count: u32,
}

impl Audit {
    /// Returns whether to compare this checkpoint.
    fn count_checkpoint(&mut self) -> bool {
        self.skipped_count = (self.skipped_count + 1) % AUDIT_PERIOD;
        self.full_count = self.full_count.saturating_sub(1);
        self.full_count > 0 || self.skipped_count == 0
    }
}

#[derive(Default)]
pub(in crate::engine) struct Modeler {
    model: Option<(ModelSlot, Arc<Model>)>,
    plain_encoder: DeltaEncoder,
    model_encoder: ModelEncoder,
    buffer: Vec<u8>,
    audit: Audit,
    phase: Phase,
    /// Since the last training began.
    traffic: Traffic,
    /// Since the last check for a change of the data.
    recent_traffic: Traffic,
    /// The mean size of a delta at the last such change.
    reference_mean_bytes: u64,
    /// The last training, or the last switch to another model. It is 0 before both.
    last_height: Height,
    /// Consecutive trainings that found no better model.
    failure_count: u32,
}

impl Modeler {
    /// Returns the delta, and the slot of its model unless it is plain.
    pub fn encode_delta(
        &mut self,
        change: Change<'_>,
        budget: &Budget,
    ) -> (Bytes, Option<ModelSlot>) {
        let Change { base, current, .. } = change;
        if base.get_value_bytes().max(current.get_value_bytes()) > MAX_MODELED_BYTES {
            return (self.encode_plain(change), None);
        }
        if let Phase::Sampling(sampler) = &mut self.phase {
            sampler.offer_checkpoint(change);
        }
        let (delta, slot) = self.encode_shorter(change, count_free_bytes(budget));
        for traffic in [&mut self.traffic, &mut self.recent_traffic] {
            traffic.checkpoint_count += 1;
            traffic.delta_bytes += delta.len() as u64;
        }
        (delta, slot)
    }

    /// Either encoding takes about as long, so the changed bytes decide when one of them suffices.
    fn encode_shorter(
        &mut self,
        change: Change<'_>,
        free_bytes: usize,
    ) -> (Bytes, Option<ModelSlot>) {
        let Some((slot, model)) = &self.model else { return (self.encode_plain(change), None) };
        let slot = *slot;
        if !change.changes_more_than(free_bytes / 2) {
            return (self.encode_plain(change), None);
        }
        self.buffer.clear();
        let is_predicted = self.model_encoder.encode_delta(model, change, &mut self.buffer);
        let modeled = Bytes::copy_from_slice(&self.buffer);
        let is_charged = modeled.len() > free_bytes;
        let is_suspect =
            !is_predicted || is_charged && !change.changes_more_than(2 * modeled.len() - 1);
        let is_audited = !is_suspect && is_charged && self.audit.count_checkpoint();
        match (is_suspect || is_audited).then(|| self.encode_plain(change)) {
            Some(plain) if plain.len() <= modeled.len() => {
                if is_audited {
                    self.audit.full_count = FULL_AUDIT_COUNT;
                }
                (plain, None)
            }
            _ => (modeled, Some(slot)),
        }
    }

    fn encode_plain(&mut self, change: Change<'_>) -> Bytes {
        self.buffer.clear();
        self.plain_encoder.encode_delta(change.base, change.current, &mut self.buffer);
        Bytes::copy_from_slice(&self.buffer)
    }

    /// Switches to the model that the block at `height` stored.
    pub fn install_model(&mut self, slot: ModelSlot, encoding: Bytes, height: Height) {
        let model = Model::from_encoding(encoding).expect("the ledger checked the model");
        tracing::info!(?model, "using a new checkpoint model");
        // A first training in progress would be judged against the plain delta alone.
        if self.model.is_none() {
            self.phase = Phase::Waiting;
        }
        (self.model, self.last_height) = (Some((slot, Arc::new(model))), height);
    }

    /// Returns a model to publish now. A training needs `training_bytes` of deltas before it, which
    /// bounds the share of the budget that models take.
    pub fn complete_block(
        &mut self,
        lease: LeaseId,
        height: Height,
        training_bytes: u64,
        delegations: &Delegations,
    ) -> Option<(ModelSlot, Bytes)> {
        if self.recent_traffic.delta_bytes >= training_bytes {
            let mean_bytes = std::mem::take(&mut self.recent_traffic).get_mean_bytes();
            // The data has changed its shape or its age, so earlier failures say nothing.
            if 2 * mean_bytes.abs_diff(self.reference_mean_bytes)
                > mean_bytes.min(self.reference_mean_bytes)
            {
                (self.failure_count, self.reference_mean_bytes) = (0, mean_bytes);
            }
        }
        let waited_blocks = height.0.saturating_sub(self.last_height.0);
        let required_bytes = match self.last_height == Height::default() {
            true => training_bytes * (1 + lease.0 % FIRST_TRAINING_PARTS) / FIRST_TRAINING_PARTS,
            false => training_bytes,
        };
        let has_traffic = self.traffic.delta_bytes >= required_bytes;
        let backoff = MAX_PAUSE_BLOCKS.min(MIN_PAUSE_BLOCKS << (2 * self.failure_count.min(8)));
        match &mut self.phase {
            Phase::Waiting if has_traffic && waited_blocks >= backoff => {
                self.traffic = Traffic::default();
                self.phase = Phase::Sampling(Sampler::new(height));
            }
            Phase::Sampling(sampler) if sampler.is_complete(height, has_traffic) => {
                let present = self.model.as_ref().map(|(_, model)| model.clone());
                let (samples, free_bytes) =
                    (sampler.take_samples(), count_free_bytes(&delegations.get_budget()));
                self.phase = Phase::Ready(TrainingJob { samples, present, free_bytes });
            }
            Phase::Sampling(sampler) => sampler.sample_intervals(height, delegations),
            Phase::Trained(result) => {
                let encoding = result.take();
                self.failure_count = if encoding.is_some() { 0 } else { self.failure_count + 1 };
                (self.phase, self.last_height) = (Phase::Waiting, height);
                // The ledger may give a lease without models one in the first slot at any time.
                let used_slot = self.model.as_ref().map_or(ModelSlot::First, |&(slot, _)| slot);
                return Some((used_slot.get_other(), encoding?));
            }
            _ => {}
        }
        None
    }

    pub fn poll_training_job(&mut self) -> Option<TrainingJob> {
        let Phase::Ready(_) = self.phase else { return None };
        let Phase::Ready(job) = std::mem::replace(&mut self.phase, Phase::Training) else {
            unreachable!("the phase was matched")
        };
        Some(job)
    }

    /// Ignores the result of an earlier lease's job, unless this one waits for a result too.
    pub fn finish_training(&mut self, encoding: Option<Bytes>) {
        if let Phase::Training = self.phase {
            self.phase = Phase::Trained(encoding);
        }
    }

    pub fn get_model_bytes(&self) -> usize {
        self.model.as_ref().map_or(0, |(_, model)| model.get_encoding().len())
    }
}

/// A write holds a limited number of checkpoints, so a delta of up to this size costs no more than
/// an empty one.
fn count_free_bytes(budget: &Budget) -> usize {
    let checkpoints_per_write = budget.max_delegations_per_write.clamp(1, ITEMS_PER_WRITE);
    ((budget.max_write_bytes / checkpoints_per_write) as usize).saturating_sub(HEADER_BYTES)
}

#[test]
fn resets_the_training_backoff_when_deltas_shrink_gradually() {
    let mut modeler = Modeler { failure_count: 3, reference_mean_bytes: 200, ..Modeler::default() };
    let failure_counts = [180, 150, 120].map(|delta_bytes| {
        modeler.recent_traffic = Traffic { checkpoint_count: 1, delta_bytes };
        modeler.complete_block(LeaseId(1), Height(1), 1, &Delegations::new(0));
        modeler.failure_count
    });
    assert_eq!(failure_counts, [3, 3, 0]);
}

#[test]
fn staggers_the_first_training_of_a_fleet_and_cancels_it_for_an_inherited_model() {
    let is_sampling = |modeler: &Modeler| matches!(modeler.phase, Phase::Sampling(_));
    let complete_block = |modeler: &mut Modeler, lease, height| {
        modeler.traffic = Traffic { checkpoint_count: 1, delta_bytes: DEFAULT_TRAINING_BYTES / 8 };
        let delegations = Delegations::new(0);
        modeler.complete_block(
            LeaseId(lease),
            Height(height),
            DEFAULT_TRAINING_BYTES,
            &delegations,
        );
        is_sampling(modeler)
    };
    let early = (0..32).filter(|&lease| complete_block(&mut Modeler::default(), lease, 100));
    assert!(early.eq([0, 1, 16, 17]));

    let mut modeler = Modeler::default();
    complete_block(&mut modeler, 0, 100);
    let encoding = leasehold_model::train_model(&[]).get_encoding().clone();
    modeler.install_model(ModelSlot::First, encoding, Height(101));
    assert!(!complete_block(&mut modeler, 0, 200));
}
