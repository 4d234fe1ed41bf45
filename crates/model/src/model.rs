//! A model's stored form, and the checked form that the codec runs on.

use bytes::Bytes;
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Error, check_limit};
use serde::{Deserialize, Serialize};

use crate::alphabet::{Alphabet, StoredAlphabet};
use crate::features::{GLOBAL_COUNT, count_features, get_difference_index, get_old_index};
use crate::layout::{Field, Layout};
use crate::tree::{Node, Tree};
use crate::window::{Window, list_windows};

pub const MAX_MODEL_BYTES: usize = 64 * 1024;
pub(crate) const MAX_TEMPLATES: usize = 32;
const MODEL_VERSION: u8 = 1;

/// What became of a record. Each record of a delta starts with one of these symbols.
pub(crate) mod status {
    pub const UNCHANGED: u8 = 0;
    /// It keeps its template, and only the fields that have an update coder change.
    pub const UPDATED: u8 = 1;
    pub const DELETED: u8 = 2;
    /// Its value is in the delta's remainder.
    pub const REMAINDER: u8 = 3;
    /// Plus the index of a template, all of whose fields follow, without regard to the base.
    pub const FIRST_CREATED: u8 = 4;
}

/// Encoded with postcard, after `MODEL_VERSION`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredModel {
    /// A base has the first template that it fits.
    pub templates: Vec<StoredTemplate>,
    /// One per status, for all contexts together.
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
    pub fn to_encoding(&self) -> Bytes {
        encode_value(&(MODEL_VERSION, self)).into()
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
    /// The fields whose old value a coder may use.
    pub context_fields: Vec<LocatedField>,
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
    /// Means nothing without a `struct_length`.
    pub window: Window,
}

pub(crate) struct FieldCoder {
    pub location: LocatedField,
    pub is_difference_used: bool,
    pub alphabet: Alphabet,
    pub tree: Tree,
}

impl Model {
    pub fn from_encoding(encoding: Bytes) -> Result<Self, Error> {
        check_limit("the model's size in bytes", encoding.len(), MAX_MODEL_BYTES)?;
        let [MODEL_VERSION, fields @ ..] = &encoding[..] else {
            let message = format!("the model does not have format version {MODEL_VERSION}");
            return Err(Error::Malformed(message));
        };
        Self::from_stored(decode_value(fields)?, encoding.clone())
            .ok_or_else(|| Error::Malformed("the model's tables are not consistent".to_owned()))
    }

    pub fn get_encoding(&self) -> &Bytes {
        &self.encoding
    }

    fn from_stored(stored: StoredModel, encoding: Bytes) -> Option<Self> {
        let StoredModel { templates, status_weights, other_statuses, is_remainder_compressible } =
            stored;
        if templates.len() > MAX_TEMPLATES
            || status_weights.len() != usize::from(status::FIRST_CREATED) + templates.len()
        {
            return None;
        }
        let mut feature_count = 0;
        let templates = templates.into_iter().map(|template| {
            let template = Template::from_stored(template, &status_weights, feature_count)?;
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
    fn from_stored(
        stored: StoredTemplate,
        status_weights: &[u8],
        first_feature: usize,
    ) -> Option<Self> {
        let StoredTemplate { layout, status, updates, creations } = stored;
        let field_count = layout.fields.len();
        if !layout.is_valid() || updates.len() != field_count || creations.len() != field_count {
            return None;
        }
        let feature_count = count_features(field_count);
        let windows = list_windows(&layout);
        let locate_field = |index: usize| LocatedField {
            index,
            old_index: get_old_index(index),
            field: layout.fields[index],
            window: windows.as_ref().map(|(_, windows)| windows[index]).unwrap_or_default(),
        };
        let load_coder = |(index, StoredCoder { alphabet, tree }): (usize, &StoredCoder)| {
            Some(FieldCoder {
                location: locate_field(index),
                is_difference_used: false,
                tree: Tree::from_nodes(tree, &alphabet.weights, feature_count)?,
                alphabet: Alphabet::from_stored(alphabet, layout.fields[index], feature_count)?,
            })
        };
        let coded =
            updates.iter().enumerate().filter_map(|(index, coder)| Some((index, coder.as_ref()?)));
        let fixed_indexes = (0..field_count).filter(|&index| updates[index].is_none());
        let status = Tree::from_nodes(&status, status_weights, feature_count)?;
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
            features[0] || updates[index].is_some() && features.contains(&true)
        };
        let keeps_length = update_coders.iter().all(|coder| coder.alphabet.has_one_width());
        Some(Self {
            first_feature,
            struct_length: windows.as_ref().map(|&(length, _)| length).filter(|_| keeps_length),
            context_fields: (0..field_count).filter(is_context).map(locate_field).collect(),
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
