//! Learns a model from checkpoints. It takes up to a few seconds, so it runs on its own thread.

mod alphabets;
mod coders;
mod layouts;
mod patterns;
mod rows;
mod shapes;
mod structs;
mod trees;

use leasehold_protocol::{DeltaEncoder, RecordSet};

use self::coders::learn_coder;
use self::layouts::learn_layouts;
use self::patterns::learn_patterns;
use self::rows::{Rows, collect_rows};
use self::trees::{learn_tree, to_weight};
use crate::layout::Layout;
use crate::model::{StoredModel, StoredTemplate, status};
use crate::pattern::StoredPatterns;
use crate::{Change, MAX_MODEL_BYTES, Model, ModelEncoder};

/// More samples than this gain little, and training takes longer.
pub const MAX_SAMPLE_BYTES: usize = 12 * 1024 * 1024;
/// The latest samples, one in this many, are not trained on and judge the result. Samples from
/// among the others would also pass a model that only fits the time of its training.
const VALIDATION_DIVISOR: usize = 8;
/// A new model must need at most this fraction of the bytes of the plain encoding, to be worth the
/// processor time, and of those of the present model, to be worth its own bytes.
const MAX_PLAIN_FRACTION: f64 = 0.85;
const MAX_PRESENT_FRACTION: f64 = 0.97;
/// The general compressor must save this fraction, to be worth its time.
const MIN_COMPRESSOR_GAIN: f64 = 0.05;
/// While a model exceeds `MAX_MODEL_BYTES`, its trees are learned with the next of these.
const PENALTIES: [f32; 4] = [1.0, 3.0, 12.0, 1e6];

/// One checkpoint.
#[derive(Clone, Debug)]
pub struct Sample {
    pub base: RecordSet,
    pub current: RecordSet,
    pub transaction_count: u64,
}

impl Sample {
    /// Returns what the sample counts toward `MAX_SAMPLE_BYTES`: its values, and a little per record.
    pub fn count_bytes(&self) -> usize {
        Self::count_record_bytes(&self.base) + Self::count_record_bytes(&self.current)
    }

    /// Returns the part of `count_bytes` that is due to one of the two states.
    pub fn count_record_bytes(records: &RecordSet) -> usize {
        16 * records.len() + records.get_value_bytes()
    }

    pub fn as_change(&self) -> Change<'_> {
        Change {
            base: &self.base,
            current: &self.current,
            transaction_count: self.transaction_count,
        }
    }
}

/// Returns a model that is clearly better than `present` and than none, on samples that it was not
/// trained on. `samples` are in chronological order. Shortening a delta below `free_bytes` saves
/// nothing.
pub fn improve_model(
    samples: Vec<Sample>,
    present: Option<&Model>,
    free_bytes: usize,
) -> Option<Model> {
    let (training, validation) =
        samples.split_at(samples.len() * (VALIDATION_DIVISOR - 1) / VALIDATION_DIVISOR);
    let count_bytes = |model| count_charged_bytes(model, validation, free_bytes) as f64;
    let limit =
        (MAX_PLAIN_FRACTION * count_bytes(None)).min(MAX_PRESENT_FRACTION * count_bytes(present));
    if limit <= (free_bytes * validation.len()) as f64 {
        return None;
    }
    let model = train_model(training);
    (count_charged_bytes(Some(&model), validation, free_bytes) as f64 <= limit).then_some(model)
}

/// Returns the best model that training finds, however little it gains.
pub fn train_model(samples: &[Sample]) -> Model {
    let layouts = learn_layouts(samples);
    let probes = take_evenly(samples, 64);
    // Binary records of varying length may fit a struct's layout only by chance.
    let candidates = [learn_model(&layouts, samples), learn_model(&[], &probes)];
    let models = candidates.into_iter().flatten().flat_map(|(stored, patterns)| {
        [false, true].map(|is_remainder_compressible| {
            let encoding =
                StoredModel { is_remainder_compressible, ..stored.clone() }.to_encoding(&patterns);
            let model = Model::from_encoding(encoding).expect("training makes valid models");
            let factor = 1.0 + MIN_COMPRESSOR_GAIN * f64::from(u8::from(is_remainder_compressible));
            ((factor * count_charged_bytes(Some(&model), &probes, 0) as f64) as usize, model)
        })
    });
    models.min_by_key(|&(cost, _)| cost).expect("a model without templates is small").1
}

/// Counts each sample's shorter encoding, as an executor chooses it.
fn count_charged_bytes(model: Option<&Model>, samples: &[Sample], free_bytes: usize) -> usize {
    let (mut plain_encoder, mut model_encoder) = (DeltaEncoder::default(), ModelEncoder::default());
    let count_sample = |sample: &Sample| {
        let mut output = Vec::new();
        plain_encoder.encode_delta(&sample.base, &sample.current, &mut output);
        let plain_bytes = output.len();
        let modeled_bytes = model.map(|model| {
            model_encoder.encode_delta(model, sample.as_change(), &mut output);
            output.len() - plain_bytes
        });
        modeled_bytes.unwrap_or(plain_bytes).min(plain_bytes).max(free_bytes)
    };
    samples.iter().map(count_sample).sum()
}

fn take_evenly<T: Clone>(elements: &[T], max_count: usize) -> Vec<T> {
    let count = elements.len().min(max_count);
    (0..count).map(|index| elements[index * elements.len() / count].clone()).collect()
}

/// Returns `None` if even a model without trees is too large.
fn learn_model(
    layouts: &[Layout],
    samples: &[Sample],
) -> Option<(StoredModel, Vec<StoredPatterns>)> {
    let patterns = learn_patterns(layouts, samples);
    let (templates, others) = collect_rows(layouts, &patterns, samples);
    let mut status_counts = vec![0.0; usize::from(status::FIRST_CREATED) + layouts.len()];
    for rows in templates.iter().map(|template| &template.statuses).chain(&others) {
        for &symbol in &rows.statuses {
            status_counts.get_mut(usize::from(symbol)).into_iter().for_each(|count| *count += 1.0);
        }
    }
    let learn_with_penalty = |penalty| {
        let learn_status = |rows: &Rows<'_>| {
            learn_tree(&rows.select_all(0).create_columns(), &rows.statuses, penalty)
        };
        let templates = layouts.iter().zip(&templates).map(|(layout, rows)| {
            let fields = 0..layout.fields.len();
            let learn_update =
                |index| Some(learn_coder(layout, &rows.updates.select_coded(index)?, penalty));
            StoredTemplate {
                layout: layout.clone(),
                status: learn_status(&rows.statuses),
                updates: fields.clone().map(learn_update).collect(),
                creations: fields
                    .map(|index| learn_coder(layout, &rows.creations.select_all(index), penalty))
                    .collect(),
            }
        });
        StoredModel {
            templates: templates.collect(),
            status_weights: status_counts.iter().copied().map(to_weight).collect(),
            other_statuses: others.each_ref().map(learn_status),
            is_remainder_compressible: false,
        }
    };
    let mut models = PENALTIES.into_iter().map(learn_with_penalty);
    let model = models.find(|model| model.to_encoding(&patterns).len() <= MAX_MODEL_BYTES)?;
    Some((model, patterns))
}
