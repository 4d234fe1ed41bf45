//! Records, listings and watch events.

use leasehold_protocol::{CommittedState, RecordMetadata, Records, WatchBlock};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{Base64, Delegation};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Record {
    pub key: String,
    /// The caller may not read the record, which may be present or absent. It then has only `key`,
    /// `delegation` and `sequence`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
    /// Null if the record is absent.
    pub value: Option<Base64>,
    /// `HEIGHT.INDEX` of the transaction that last changed the record. Null if it is absent.
    #[schema(example = "1042.7")]
    pub version: Option<String>,
    /// The number of the active delegation that locks the key.
    pub delegation: Option<u64>,
    /// That delegation's committed sequence.
    pub sequence: Option<u64>,
    /// The sum of the credits that have yet to be added to the record, in decimal. It and the other
    /// `held_` fields are omitted if none is held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(example = "250")]
    pub held_credit: Option<String>,
    /// `locked`, `resumable`, `joining`, `too_short`, `overflow` or `queued`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(example = "resumable")]
    pub held_reason: Option<String>,
    /// The delegation that the credit waits for, with the first three reasons.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_by: Option<u64>,
    /// The height at which that delegation times out (`locked`) or is abandoned (`resumable`).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_until_height: Option<u64>,
}

/// Records at one height, in the order of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordsResponse {
    pub height: u64,
    pub records: Vec<Record>,
}

/// The records that are present or have a held credit, in key order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordPage {
    pub height: u64,
    pub records: Vec<Record>,
    /// If true, the last key is the `after` of the next page.
    pub has_more: bool,
}

/// The last committed values of a delegation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointResponse {
    pub height: u64,
    pub sequence: u64,
    pub records: Vec<KeyValue>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyValue {
    pub key: String,
    /// Null if the record is absent.
    pub value: Option<Base64>,
}

/// What one block changed within a watch's filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WatchEvent {
    pub height: u64,
    /// One that has become private also has a null `value`, so that a copy drops its old one.
    #[serde(serialize_with = "serialize_with_values")]
    pub records: Vec<Record>,
    /// Empty in a watch of a prefix.
    pub delegations: Vec<Delegation>,
}

fn serialize_with_values<S: Serializer>(
    records: &[Record],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct FullRecord<'a>(#[serde(with = "Record")] &'a Record);
    serializer.collect_seq(records.iter().map(FullRecord))
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct PrivateRecord<'a> {
            key: &'a str,
            private: bool,
            delegation: Option<u64>,
            sequence: Option<u64>,
        }
        let &Self { ref key, private, delegation, sequence, .. } = self;
        match private {
            true => PrivateRecord { key, private, delegation, sequence }.serialize(serializer),
            false => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

impl Record {
    pub fn new(key: &str, value: Option<&[u8]>, metadata: RecordMetadata) -> Self {
        Self {
            key: key.to_owned(),
            private: metadata.is_private,
            value: value.map(Base64::from),
            version: metadata.version.map(|version| version.to_string()),
            delegation: metadata.delegation.map(|(number, _)| number.0),
            sequence: metadata.delegation.map(|(_, sequence)| sequence.0),
            held_credit: (metadata.held_credit > 0).then(|| {
                (u128::from(metadata.held_credit) + metadata.held_credit_excess).to_string()
            }),
            held_reason: metadata.hold_reason.map(|reason| reason.get_name().to_owned()),
            held_by: metadata.hold_reason.and_then(|reason| Some(reason.get_delegation()?.0)),
            held_until_height: metadata
                .hold_reason
                .and_then(|reason| Some(reason.get_deadline()?.0)),
        }
    }
}

/// Pairs each of `records` with its key.
pub fn convert_records(
    keys: impl IntoIterator<Item = impl AsRef<str>>,
    records: &Records,
) -> Vec<Record> {
    std::iter::zip(keys, records.values.iter().zip(&records.metadata))
        .map(|(key, (value, &metadata))| Record::new(key.as_ref(), value, metadata))
        .collect()
}

impl CheckpointResponse {
    pub fn new(height: u64, state: &CommittedState) -> Self {
        let records = std::iter::zip(state.keys.get_keys().iter(), state.records.iter())
            .map(|(key, value)| KeyValue { key: key.to_owned(), value: value.map(Base64::from) })
            .collect();
        Self { height, sequence: state.sequence.0, records }
    }
}

impl From<&WatchBlock> for WatchEvent {
    fn from(block: &WatchBlock) -> Self {
        Self {
            height: block.height.0,
            records: convert_records(&block.keys, &block.records),
            delegations: block.delegations.iter().map(Delegation::from).collect(),
        }
    }
}
