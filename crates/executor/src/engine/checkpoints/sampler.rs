//! Collects the samples that a model is trained on.
//!
//! A model is only good at the lags that it has seen. The checkpoints that are sent have the lag
//! that the budget imposes, and a model of those alone makes prompt checkpoints half as large
//! again, which prolongs the lag. So half of the samples span one `checkpoint_interval_ms` instead.

use leasehold_model::{Change, MAX_SAMPLE_BYTES, Sample};
use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Height, KeyTable, RecordSet, Sequence};

use crate::engine::state::delegations::{DelegationIndex, Delegations, Incarnation};

/// A larger delegation would hold up the event loop for more than about a millisecond.
pub(super) const MAX_MODELED_BYTES: usize = 64 * 1024;
/// The checkpoints of one block are all about as old. A model needs to see several ages.
const SAMPLING_BLOCKS: u64 = 12;
/// The limit of each of the two kinds of samples.
const MAX_KIND_BYTES: usize = MAX_SAMPLE_BYTES / 2;
/// The bases that one block copies. Each is half of a sample.
const BLOCK_BASE_BYTES: usize = MAX_KIND_BYTES / 2 / SAMPLING_BLOCKS as usize;

/// Keeps every `stride`th sample, and doubles the stride whenever they exceed `MAX_KIND_BYTES`.
struct StridedSamples {
    samples: Vec<Sample>,
    byte_count: usize,
    stride: u64,
    offered_count: u64,
}

impl StridedSamples {
    fn new() -> Self {
        Self { samples: Vec::new(), byte_count: 0, stride: 1, offered_count: 0 }
    }

    /// Half of the limit, which is also what remains when the stride doubles.
    fn has_enough_samples(&self) -> bool {
        self.stride > 1 || self.byte_count > MAX_KIND_BYTES / 2
    }

    fn offer_sample(&mut self, create_sample: impl FnOnce() -> Sample) {
        self.offered_count += 1;
        if !self.offered_count.is_multiple_of(self.stride) {
            return;
        }
        let sample = create_sample();
        self.byte_count += sample.count_bytes();
        self.samples.push(sample);
        if self.byte_count > MAX_KIND_BYTES {
            let mut is_kept = true;
            self.samples.retain(|_| {
                is_kept = !is_kept;
                is_kept
            });
            self.byte_count = self.samples.iter().map(Sample::count_bytes).sum();
            self.stride *= 2;
        }
    }
}

/// A copy of a delegation, which becomes the base of a sample at `due_height`.
struct IntervalBase {
    incarnation: Incarnation,
    due_height: Height,
    keys: KeyTable,
    records: RecordSet,
    sequence: Sequence,
}

pub(super) struct Sampler {
    start_height: Height,
    checkpoints: StridedSamples,
    intervals: StridedSamples,
    bases: Vec<IntervalBase>,
    /// Where the round robin over the delegations continues.
    next_index: DelegationIndex,
}

impl Sampler {
    pub fn new(start_height: Height) -> Self {
        let (checkpoints, intervals) = (StridedSamples::new(), StridedSamples::new());
        Self { start_height, checkpoints, intervals, bases: Vec::new(), next_index: 0 }
    }

    /// `has_traffic` ends the sampling of an executor that would take long to collect enough.
    pub fn is_complete(&self, height: Height, has_traffic: bool) -> bool {
        height >= self.start_height + SAMPLING_BLOCKS
            && (has_traffic
                || self.checkpoints.has_enough_samples()
                || self.intervals.has_enough_samples())
    }

    /// Interleaves the two kinds evenly, which keeps them roughly in chronological order.
    pub fn take_samples(&mut self) -> Vec<Sample> {
        let (checkpoints, intervals) = (&mut self.checkpoints.samples, &mut self.intervals.samples);
        let (checkpoint_step, interval_step) = (intervals.len(), checkpoints.len());
        let mut ranked: Vec<_> = (checkpoints.drain(..).zip((0..).map(|it| it * checkpoint_step)))
            .chain(intervals.drain(..).zip((0..).map(|it| it * interval_step)))
            .collect();
        ranked.sort_by_key(|&(_, rank)| rank);
        ranked.into_iter().map(|(sample, _)| sample).collect()
    }

    pub fn offer_checkpoint(&mut self, Change { base, current, transaction_count }: Change<'_>) {
        self.checkpoints.offer_sample(|| Sample {
            base: base.clone(),
            current: current.clone(),
            transaction_count,
        });
    }

    /// Runs once per block.
    pub fn sample_intervals(&mut self, height: Height, delegations: &Delegations) {
        for base in self.bases.extract_if(.., |base| base.due_height <= height) {
            let IntervalBase { incarnation, keys, mut records, sequence, .. } = base;
            let Some(index) = delegations.find_incarnation(incarnation) else { continue };
            let machine = &delegations[index].machine;
            let transaction_count = machine.get_sequence() - sequence;
            if transaction_count == 0 || machine.get_byte_count() > MAX_MODELED_BYTES {
                continue;
            }
            self.intervals.offer_sample(|| {
                if let Some((_, sources)) = machine.compare_keys(&keys, sequence) {
                    records.select_records(&sources);
                }
                let current = machine.get_records().to_compact();
                Sample { base: records, current, transaction_count }
            });
        }
        self.copy_bases(height, delegations);
    }

    fn copy_bases(&mut self, height: Height, delegations: &Delegations) {
        let mut byte_count = 0;
        for index in delegations.schedule.iterate_changed(self.next_index) {
            if byte_count >= BLOCK_BASE_BYTES {
                self.next_index = index;
                break;
            }
            let (machine, terms) = (&delegations[index].machine, &delegations[index].terms);
            let block_count =
                (u64::from(terms.checkpoint_interval_ms) / BLOCK_TIME.as_millis() as u64).max(1);
            byte_count += size_of::<IntervalBase>();
            if block_count >= SAMPLING_BLOCKS || machine.get_byte_count() > MAX_MODELED_BYTES {
                continue;
            }
            let records = machine.get_records().to_compact();
            byte_count += Sample::count_record_bytes(&records);
            self.bases.push(IntervalBase {
                incarnation: delegations.get_incarnation(index),
                due_height: height + block_count,
                keys: machine.get_keys().clone(),
                records,
                sequence: machine.get_sequence(),
            });
        }
    }
}
