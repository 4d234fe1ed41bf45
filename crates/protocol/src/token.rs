//! Tokens, with which an owner admits writers and observers to its delegations on an executor.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::signing::split_signature;
use crate::wire::{decode_value, encode_value};
use crate::{
    ChainId, DelegationNumber, Error, Height, OperationKind, PublicKey, RecordIndex,
    SignaturePurpose, SigningKey, SlotIndex,
};

const TOKEN_VERSION: u8 = 1;

/// Every token allows reading all records of its delegation, as the ledger's are public too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub chain_id: ChainId,
    /// Must be a current key of the delegation's owner for as long as the token is in use.
    pub signer: PublicKey,
    pub valid_until_height: Height,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Everything, on all of the owner's delegations. The owner's own SDK signs one for itself, so
    /// that an executor verifies one signature per connection instead of one per delegation.
    Owner,
    /// One slot of the delegation `origin` and of its successors.
    Writer {
        origin: DelegationNumber,
        slot: SlotIndex,
        scope: Scope,
    },
    Observer {
        origin: DelegationNumber,
    },
}

/// What a writer may change. Guards are always allowed. A transfer needs both of its records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Bit `index % 8` of byte `index / 8` allows the record at `index`. `None` allows all.
    pub records: Option<Bytes>,
    /// Bit `kind as u8` allows that `OperationKind`.
    pub operations: u8,
    pub may_finish: bool,
}

impl Scope {
    /// A parameter of `None` allows all records or all operations.
    pub fn new(
        records: Option<&[RecordIndex]>,
        operations: Option<&[OperationKind]>,
        may_finish: bool,
    ) -> Self {
        let records = records.map(|indexes| {
            let mut bitmap =
                vec![0; indexes.iter().max().map_or(0, |&index| usize::from(index) / 8 + 1)];
            indexes.iter().for_each(|&index| bitmap[usize::from(index) / 8] |= 1 << (index % 8));
            Bytes::from(bitmap)
        });
        let operations = operations
            .map_or(u8::MAX, |kinds| kinds.iter().fold(0, |bits, &kind| bits | 1 << kind as u8));
        Self { records, operations, may_finish }
    }

    #[inline]
    pub fn allows_operation(&self, kind: OperationKind, record: RecordIndex) -> bool {
        let has_record = |bitmap: &Bytes| {
            bitmap.get(usize::from(record) / 8).is_some_and(|byte| byte >> (record % 8) & 1 == 1)
        };
        self.operations >> kind as u8 & 1 == 1 && self.records.as_ref().is_none_or(has_record)
    }
}

impl Token {
    /// Returns the version byte, the fields and the signature. `key` must be that of `signer`.
    pub fn sign(&self, key: &SigningKey) -> Bytes {
        let mut encoding = encode_value(&(TOKEN_VERSION, self));
        encoding.extend(key.sign_digest(&SignaturePurpose::Token.compute_digest(&encoding)));
        encoding.into()
    }

    /// Decodes a token without checking its signature.
    pub fn decode_unverified(encoding: &[u8]) -> Result<Self, Error> {
        match split_signature(encoding)?.0 {
            [TOKEN_VERSION, fields @ ..] => decode_value(fields),
            _ => Err(Error::Malformed(format!(
                "the token does not have format version {TOKEN_VERSION}"
            ))),
        }
    }

    /// Decodes a token, and checks its chain and signature. The caller checks the other fields.
    pub fn verify(encoding: &[u8], chain_id: ChainId) -> Result<Self, Error> {
        let token = Self::decode_unverified(encoding)?;
        if token.chain_id != chain_id {
            return Err(Error::Unauthorized(format!(
                "the token is for chain {}, not {chain_id}",
                token.chain_id
            )));
        }
        let (message, signature) = split_signature(encoding)?;
        token.signer.verify_digest(&SignaturePurpose::Token.compute_digest(message), signature)?;
        Ok(token)
    }
}
