//! Learns one field's coder: its reference, its alphabet and its tree.

use super::alphabets::{Observation, SYMBOL_BITS, learn_alphabet};
use super::rows::FieldRows;
use super::take_evenly;
use super::trees::{Column, estimate_tree_cost, learn_tree};
use crate::alphabet::{Alphabet, Anchor, StoredAlphabet, UNCHANGED};
use crate::features::{TRANSACTION_COUNT_INDEX, count_features, get_new_index, get_old_index};
use crate::layout::Layout;
use crate::model::StoredCoder;

/// The changed rows on which all possible references are compared, without trees.
const REFERENCE_ROWS: usize = 768;
/// The rows on which the best of them is compared with the field's old value, with trees.
const TRIAL_ROWS: usize = 8192;

/// The feature that differences are taken from. `None` stands for zero.
type Reference = Option<u16>;

pub(super) fn learn_coder(layout: &Layout, rows: &FieldRows<'_>, penalty: f32) -> StoredCoder {
    let learner = CoderLearner { layout, rows, field_index: rows.field_index };
    let (all_rows, columns): (Vec<_>, _) = ((0..rows.len()).collect(), rows.create_columns());
    let reference = learner.choose_reference(&all_rows, &columns);
    let (alphabet, symbols, _) = learner.assign_symbols(&all_rows, reference);
    StoredCoder { alphabet, tree: learn_tree(&columns, &symbols, penalty) }
}

struct CoderLearner<'a> {
    layout: &'a Layout,
    rows: &'a FieldRows<'a>,
    field_index: usize,
}

impl<'a> CoderLearner<'a> {
    /// Returns `None` if the field is unchanged in `row`.
    fn observe_row(&self, row: usize, reference: Reference) -> Option<Observation<'a>> {
        let Self { layout, rows, field_index } = *self;
        let token = rows.get_token(row)?;
        let anchor = Anchor {
            reference: reference.map_or(0, |it| rows.get_feature(row, it.into())),
            transaction_count: rows.get_feature(row, TRANSACTION_COUNT_INDEX),
        };
        let value = layout.fields[field_index].syntax.parse_token(token);
        Some(Observation { token, value, anchor })
    }

    fn learn_alphabet(&self, selected: &[usize], reference: Reference) -> (StoredAlphabet, f64) {
        let observations: Vec<_> =
            selected.iter().filter_map(|&row| self.observe_row(row, reference)).collect();
        let (field, unchanged_count) =
            (self.layout.fields[self.field_index], selected.len() - observations.len());
        learn_alphabet(field, reference, &observations, unchanged_count)
    }

    /// Returns an alphabet for the `selected` rows, a symbol for every row, and the bits that follow
    /// the symbols. The other rows count as unchanged.
    fn assign_symbols(
        &self,
        selected: &[usize],
        reference: Reference,
    ) -> (StoredAlphabet, Vec<u8>, f64) {
        let (stored, fields) = (self.learn_alphabet(selected, reference).0, &self.layout.fields);
        let alphabet =
            Alphabet::from_stored(&stored, fields[self.field_index], count_features(fields.len()))
                .expect("training makes valid alphabets");
        let (mut symbols, mut bits, mut buffer) =
            (vec![UNCHANGED; self.rows.len()], 0.0, Vec::new());
        for &row in selected {
            if let Some(Observation { token, value, anchor }) = self.observe_row(row, reference) {
                let choice = alphabet.choose_symbol((token, value), anchor, &mut buffer);
                symbols[row] = choice.symbol;
                bits += choice.count_value_bits(token);
            }
        }
        (stored, symbols, bits)
    }

    /// Chooses the field's old value, zero, its value in the previous record, or a similar field's.
    fn choose_reference(&self, all_rows: &[usize], columns: &[Column]) -> Reference {
        let Self { layout, rows, field_index } = *self;
        let get_fraction_bits = |index: usize| layout.fields[index].syntax.get_fraction_bits();
        let others = (rows.list_nearby_fields())
            .filter(|&other| get_fraction_bits(other) == get_fraction_bits(field_index))
            .map(|it| if it <= field_index { get_new_index(it) } else { get_old_index(it) });
        let old_value = Some(get_old_index(field_index) as u16);
        let is_changed = |&row: &usize| rows.get_token(row).is_some();
        let changed_rows: Vec<_> = all_rows.iter().copied().filter(is_changed).collect();
        let probes = take_evenly(&changed_rows, REFERENCE_ROWS);
        let best = ([old_value, None].into_iter().chain(others.map(|it| Some(it as u16))))
            .min_by_key(|&reference| self.learn_alphabet(&probes, reference).1 as u64)
            .expect("there are at least two references");
        if best == old_value {
            return best;
        }
        // A tree often predicts the difference from the old value, and not that from the other.
        let trial_rows = take_evenly(all_rows, TRIAL_ROWS);
        let [old_cost, best_cost] = [old_value, best].map(|reference| {
            let (alphabet, symbols, value_bits) = self.assign_symbols(&trial_rows, reference);
            value_bits
                + SYMBOL_BITS * alphabet.weights.len() as f64
                + estimate_tree_cost(columns, &symbols, &trial_rows)
        });
        if old_cost < best_cost { old_value } else { best }
    }
}
