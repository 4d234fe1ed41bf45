//! The encoding of a [`Commit`]. Its layout is released, so `confirms_allowances` is the highest
//! bit of `utilization_percent`.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Commit;
use crate::checkpoint::list;
use crate::{Checkpoint, Height, LeaseId};

const CONFIRMATION_BIT: u8 = 0x80;

#[derive(Serialize, Deserialize)]
#[serde(rename = "Commit")]
struct EncodedCommit<'a> {
    lease: LeaseId,
    reference_height: Height,
    is_draining: bool,
    intake_limit: u64,
    commit_lag_ms: u32,
    utilization_percent: u8,
    #[serde(serialize_with = "list::serialize", deserialize_with = "deserialize_list")]
    checkpoints: Cow<'a, [Checkpoint]>,
}

fn deserialize_list<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Cow<'static, [Checkpoint]>, D::Error> {
    list::deserialize(deserializer).map(Cow::Owned)
}

impl Serialize for Commit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bit = if self.confirms_allowances { CONFIRMATION_BIT } else { 0 };
        let encoded = EncodedCommit {
            lease: self.lease,
            reference_height: self.reference_height,
            is_draining: self.is_draining,
            intake_limit: self.intake_limit,
            commit_lag_ms: self.commit_lag_ms,
            utilization_percent: self.utilization_percent.min(!CONFIRMATION_BIT) | bit,
            checkpoints: Cow::Borrowed(&self.checkpoints),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Commit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = EncodedCommit::deserialize(deserializer)?;
        Ok(Self {
            lease: encoded.lease,
            reference_height: encoded.reference_height,
            is_draining: encoded.is_draining,
            intake_limit: encoded.intake_limit,
            commit_lag_ms: encoded.commit_lag_ms,
            utilization_percent: encoded.utilization_percent & !CONFIRMATION_BIT,
            confirms_allowances: encoded.utilization_percent & CONFIRMATION_BIT != 0,
            checkpoints: encoded.checkpoints.into_owned(),
        })
    }
}
