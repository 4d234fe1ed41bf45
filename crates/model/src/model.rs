//! A model's stored form, and the checked form that the codec runs on.

use bytes::Bytes;
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Error, check_limit};
use serde::{Deserialize, Serialize};

use crate::alphabet::{Alphabet, StoredAlphabet};
use crate::features::{
    GLOBAL_COUNT, MASK_COUNT, count_features, get_difference_index, get_old_index,
};
use crate::layout::{Field, Layout};
use crate::pattern::{MAX_PATTERNS, Pattern, SHARED_BIT_INDEX, StoredPatterns, get_field_bit};
use crate::tree::{Node, Tree};
use crate::window::{Window, list_windows};

pub const MAX_MODEL_BYTES: usize = 64 * 1024;
pub(crate) const MAX_TEMPLATES: usize = 32;
/// Its encoding ends with one `StoredPatterns` per template. Format 1 has none.
pub const PATTERN_FORMAT: u8 = 2;

/// What became of a record. Each record of a delta starts with one of these symbols.
pub(crate) mod status {
    pub const UNCHANGED: u8 = 0;
    /// It keeps its template, and only the fields that have an update coder change.
    pub const UPDATED: u8 = 1;
    pub const DELETED: u8 = 2;
    /// Its value is in the delta's remainder.
    pub const REMAINDER: u8 = 3;
    /// Plus the index of a template, all of whose fields follow, without regard to the base.
    /// After the last of those, each status is an update with a pattern of the base's template.
    pub const FIRST_CREATED: u8 = 4;
}

/// Encoded with postcard, after the format's number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredModel {
    /// A base has the first template that it fits.
    pub templates: Vec<StoredTemplate>,
    /// One per status before the patterns, for all contexts together.
    #[serde(with = "serde_bytes")]
    pub status_weights: Vec<u8>,
    /// The status trees for a base that is absent, and for one that fits no template.
    pub other_statuses: [Vec<Node>; 2],
    /// Whether encoders should try the general compressor on the remainder.
    pub is_remainder_compressible: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredTemplate {
    pub layout: Layout,
    pub status: Vec<Node>,
    /// One per field. `None` for a field that no update changes.
    pub updates: Vec<Option<StoredCoder>>,
    pub creations: Vec<StoredCoder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredCoder {
    pub alphabet: StoredAlphabet,
    pub tree: Vec<Node>,
}

impl StoredModel {
    pub fn to_encoding(&self, patterns: &[StoredPatterns]) -> Bytes {
        encode_value(&(PATTERN_FORMAT, self, patterns)).into()
    }

    fn fits_format_1(&self) -> bool {
        let fits_tree = |nodes: &[Node], feature_count: usize| {
            nodes.iter().all(|node| match *node {
                Node::AtMost { feature, .. } | Node::Within { feature, .. } => {
                    usize::from(feature) < feature_count
                }
                Node::Leaf(_) => true,
                Node::HasBit { .. } => false,
            })
        };
        let fits_template = |StoredTemplate { layout, status, updates, creations }: &_| {
            let feature_count = count_features(layout.fields.len()) - MASK_COUNT;
            let fits_coder = |StoredCoder { alphabet, tree }: &_| {
                fits_tree(tree, feature_count)
                    && alphabet.reference.is_none_or(|index| usize::from(index) < feature_count)
            };
            fits_tree(status, feature_count)
                && updates.iter().flatten().chain(creations).all(fits_coder)
        };
        self.other_statuses.iter().all(|nodes| fits_tree(nodes, GLOBAL_COUNT))
            && self.templates.iter().all(fits_template)
    }
}

/// A model that is valid: with any input, it decodes in bounded time and memory, or fails.
pub struct Model {
    encoding: Bytes,
    pub(crate) templates: Vec<Template>,
    pub(crate) other_statuses: [Tree; 2],
    pub(crate) is_remainder_compressible: bool,
    /// The sum over all templates.
    pub(crate) feature_count: usize,
}

/// The coders of the records that have one layout.
pub(crate) struct Template {
    pub layout: Layout,
    /// Where its part of a delta's features starts.
    pub first_feature: usize,
    /// If its records are structs whose fields are read and written through their windows.
    pub struct_length: Option<usize>,
    /// The fields whose old value the status tree tests, and the others that a coder may use.
    pub status_fields: Vec<LocatedField>,
    pub context_fields: Vec<LocatedField>,
    /// The index of its masks in the features.
    pub mask_index: usize,
    /// The status of the first of `patterns`.
    pub first_pattern_status: u8,
    pub patterns: Vec<Pattern>,
    /// The fields that have both an update coder and a rate, with that rate.
    pub rates: Vec<(LocatedField, i64)>,
    /// The fields without an update coder.
    pub fixed_fields: Vec<LocatedField>,
    pub status: Tree,
    /// In ascending order of their fields.
    pub updates: Vec<FieldCoder>,
    pub creations: Vec<FieldCoder>,
}

#[derive(Clone, Copy)]
pub(crate) struct LocatedField {
    pub index: usize,
    /// The index of its old value in the features.
    pub old_index: usize,
    pub field: Field,
    /// Its bit in a pattern's masks.
    pub bit: u64,
    /// Means nothing without a `struct_length`.
    pub window: Window,
}

pub(crate) struct FieldCoder {
    pub location: LocatedField,
    pub is_difference_used: bool,
    /// Is 0 if no pattern advances the field.
    pub rate: i64,
    pub alphabet: Alphabet,
    pub tree: Tree,
}

impl Model {
    pub fn from_encoding(encoding: Bytes) -> Result<Self, Error> {
        check_limit("the model's size in bytes", encoding.len(), MAX_MODEL_BYTES)?;
        let parts = match &encoding[..] {
            [1, fields @ ..] => {
                Some(decode_value(fields)?).filter(StoredModel::fits_format_1).map(|stored| {
                    let patterns = vec![StoredPatterns::default(); stored.templates.len()];
                    (stored, patterns)
                })
            }
            [PATTERN_FORMAT, fields @ ..] => Some(decode_value(fields)?),
            _ => {
                let message = format!("the model's format version is not 1 to {PATTERN_FORMAT}");
                return Err(Error::Malformed(message));
            }
        };
        parts
            .and_then(|(stored, patterns)| Self::from_stored(stored, patterns, encoding.clone()))
            .ok_or_else(|| Error::Malformed("the model's tables are not consistent".to_owned()))
    }

    pub fn get_encoding(&self) -> &Bytes {
        &self.encoding
    }

    fn from_stored(
        stored: StoredModel,
        patterns: Vec<StoredPatterns>,
        encoding: Bytes,
    ) -> Option<Self> {
        let StoredModel { templates, status_weights, other_statuses, is_remainder_compressible } =
            stored;
        if templates.len() > MAX_TEMPLATES
            || patterns.len() != templates.len()
            || status_weights.len() != usize::from(status::FIRST_CREATED) + templates.len()
        {
            return None;
        }
        let mut feature_count = 0;
        let templates = templates.into_iter().zip(patterns).map(|(template, patterns)| {
            let template =
                Template::from_stored(template, patterns, &status_weights, feature_count)?;
            feature_count += count_features(template.layout.fields.len());
            Some(template)
        });
        let templates = templates.collect::<Option<_>>()?;
        let [absent, unmatched] =
            other_statuses.map(|nodes| Tree::from_nodes(&nodes, &status_weights, GLOBAL_COUNT));
        let other_statuses = [absent?, unmatched?];
        Some(Self { encoding, templates, other_statuses, is_remainder_compressible, feature_count })
    }
}

impl Template {
    /// Returns `None` unless `record_status` is an update.
    #[inline(always)]
    pub fn find_pattern(&self, record_status: u8) -> Option<Pattern> {
        match record_status.checked_sub(self.first_pattern_status) {
            Some(index) => self.patterns.get(usize::from(index)).copied(),
            None => (record_status == status::UPDATED).then_some(Pattern::GENERAL),
        }
    }

    fn from_stored(
        stored: StoredTemplate,
        StoredPatterns { rates, patterns }: StoredPatterns,
        status_weights: &[u8],
        first_feature: usize,
    ) -> Option<Self> {
        let StoredTemplate { layout, status, updates, creations } = stored;
        let field_count = layout.fields.len();
        if !layout.is_valid() || updates.len() != field_count || creations.len() != field_count {
            return None;
        }
        let feature_count = count_features(field_count);
        let find_rate = |index: usize| {
            rates
                .get(index)
                .copied()
                .flatten()
                .filter(|_| index < SHARED_BIT_INDEX && updates[index].is_some())
        };
        let (patterns, pattern_weights): (Vec<_>, Vec<_>) = patterns.into_iter().unzip();
        let rate_indexes = (0..field_count).filter(|&index| find_rate(index).is_some());
        let rate_mask: u64 = rate_indexes.map(get_field_bit).sum();
        let is_valid = |pattern: &Pattern| pattern.advanced & (pattern.coded | !rate_mask) == 0;
        if patterns.len() > MAX_PATTERNS || !patterns.iter().all(is_valid) {
            return None;
        }
        let windows = list_windows(&layout);
        let locate_field = |index: usize| LocatedField {
            index,
            old_index: get_old_index(index),
            field: layout.fields[index],
            bit: get_field_bit(index),
            window: windows.as_ref().map(|(_, windows)| windows[index]).unwrap_or_default(),
        };
        let load_coder = |(index, StoredCoder { alphabet, tree }): (usize, &StoredCoder)| {
            Some(FieldCoder {
                location: locate_field(index),
                is_difference_used: false,
                rate: find_rate(index).unwrap_or(0),
                tree: Tree::from_nodes(tree, &alphabet.weights, feature_count)?,
                alphabet: Alphabet::from_stored(alphabet, layout.fields[index], feature_count)?,
            })
        };
        let coded =
            updates.iter().enumerate().filter_map(|(index, coder)| Some((index, coder.as_ref()?)));
        let fixed_indexes = (0..field_count).filter(|&index| updates[index].is_none());
        let status =
            Tree::from_nodes(&status, &[status_weights, &pattern_weights].concat(), feature_count)?;
        let mut update_coders: Vec<_> = coded.map(load_coder).collect::<Option<_>>()?;
        let mut creations: Vec<_> =
            creations.iter().enumerate().map(load_coder).collect::<Option<_>>()?;

        let mut is_used = vec![false; feature_count];
        let coder_features = (update_coders.iter().chain(&creations))
            .flat_map(|coder| coder.tree.list_features().chain(coder.alphabet.get_reference()));
        status.list_features().chain(coder_features).for_each(|index| is_used[index] = true);
        for coder in update_coders.iter_mut().chain(&mut creations) {
            coder.is_difference_used = is_used[get_difference_index(coder.location.index)];
        }
        // An update derives a field's other features from its old value.
        let is_context = |&index: &usize| {
            let features = &is_used[get_old_index(index)..get_old_index(index + 1)];
            features[0]
                || updates[index].is_some() && features.contains(&true)
                || find_rate(index).is_some()
        };
        let (status_indexes, context_indexes): (Vec<_>, Vec<_>) =
            (0..field_count).filter(is_context).partition(|&index| {
                status.list_features().any(|feature| feature == get_old_index(index))
            });
        let keeps_length = update_coders.iter().all(|coder| coder.alphabet.has_one_width());
        Some(Self {
            first_feature,
            struct_length: windows.as_ref().map(|&(length, _)| length).filter(|_| keeps_length),
            status_fields: status_indexes.into_iter().map(locate_field).collect(),
            context_fields: context_indexes.into_iter().map(locate_field).collect(),
            mask_index: get_old_index(field_count),
            first_pattern_status: status_weights.len() as u8,
            patterns,
            rates: (0..field_count)
                .filter_map(|index| Some((locate_field(index), find_rate(index)?)))
                .collect(),
            fixed_fields: fixed_indexes.map(locate_field).collect(),
            status,
            updates: update_coders,
            creations,
            layout,
        })
    }
}

impl std::fmt::Debug for Model {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (byte_count, template_count) = (self.encoding.len(), self.templates.len());
        write!(formatter, "Model({byte_count} bytes, {template_count} templates)")
    }
}
