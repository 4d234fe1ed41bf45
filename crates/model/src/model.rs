//! A model's stored form, and the checked form that the codec runs on.

use std::ops::Range;

use bytes::Bytes;
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Error, check_limit};
use serde::{Deserialize, Serialize};

use crate::alphabet::{Alphabet, StoredAlphabet};
use crate::features::{GLOBAL_COUNT, count_features};
use crate::layout::Layout;
use crate::tree::{Node, Tree};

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
    /// Its part of a delta's features.
    pub features: Range<usize>,
    pub status: Tree,
    /// In ascending order of their fields.
    pub updates: Vec<FieldCoder>,
    pub creations: Vec<FieldCoder>,
}

pub(crate) struct FieldCoder {
    pub field_index: usize,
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
            feature_count = template.features.end;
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
        let load_coder = |(field_index, StoredCoder { alphabet, tree }): (usize, &StoredCoder)| {
            Some(FieldCoder {
                field_index,
                tree: Tree::from_nodes(tree, &alphabet.weights, feature_count)?,
                alphabet: Alphabet::from_stored(
                    alphabet,
                    layout.fields[field_index],
                    feature_count,
                )?,
            })
        };
        let updates =
            updates.iter().enumerate().filter_map(|(index, coder)| Some((index, coder.as_ref()?)));
        Some(Self {
            features: first_feature..first_feature + feature_count,
            status: Tree::from_nodes(&status, status_weights, feature_count)?,
            updates: updates.map(load_coder).collect::<Option<_>>()?,
            creations: creations.iter().enumerate().map(load_coder).collect::<Option<_>>()?,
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
