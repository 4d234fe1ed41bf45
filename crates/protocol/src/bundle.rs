//! Bundles: consecutive commits of different leases, which a block holds as one transaction.
//!
//! A bundle's encoding is its range of the block: each signed part after its length. The parts
//! execute as if they were alone, so a bundle changes only the charge. Every node derives the
//! bundles from the order of the block. See `journal/bundles.md`.

use bytes::Bytes;

use crate::varint::{Reader, get_varint_length, write_bytes};
use crate::{Body, Budget, Error, Footprint, LeaseId, SignedTransaction};

/// The `kind` of a bundle in the HTTP API.
pub const BUNDLE_KIND_NAME: &str = "bundle";

/// What the charge of one signed transaction depends on.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub footprint: Footprint,
    /// Present if the transaction may be in a bundle.
    pub lease: Option<LeaseId>,
}

impl From<&SignedTransaction> for Part {
    fn from(signed: &SignedTransaction) -> Self {
        let lease = match &signed.transaction.body {
            Body::Commit(commit) => Some(commit.lease),
            _ => None,
        };
        Self { footprint: signed.get_footprint(), lease }
    }
}

impl Footprint {
    /// Returns the footprint of this bundle with `part`. A part without items names its lease.
    pub fn add_part(self, part: Self) -> Self {
        Self {
            bytes: self.bytes + get_varint_length(part.bytes.into()) as u32 + part.bytes,
            items: self.items + part.items.max(1),
            delegations: self.delegations + part.delegations,
        }
    }
}

/// What one part adds to a block. It never exceeds the cost of the part alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartCharge {
    pub write_count: u32,
    /// Whether the part is in one bundle with the previous part.
    pub continues_bundle: bool,
}

/// Charges the parts of one block in order.
#[derive(Clone, Debug)]
pub struct Bundler {
    budget: Budget,
    /// The leases of the last transaction, if more parts may follow them.
    leases: Vec<LeaseId>,
    /// The footprint of those parts as a bundle.
    footprint: Footprint,
    /// What those parts have been charged.
    write_count: u32,
}

impl Bundler {
    pub fn new(budget: Budget) -> Self {
        Self { budget, leases: Vec::new(), footprint: Footprint::default(), write_count: 0 }
    }

    /// Returns what `push_part` would return.
    pub fn compute_charge(&self, part: Part) -> PartCharge {
        let own_writes = self.budget.count_writes(part.footprint);
        let bundle_writes = self.budget.count_writes(self.footprint.add_part(part.footprint));
        let max_writes = self.budget.get_max_transaction_writes();
        let continues_bundle = !self.leases.is_empty()
            && bundle_writes <= max_writes.min(self.write_count + own_writes)
            && part.lease.is_some_and(|lease| !self.leases.contains(&lease));
        let write_count =
            if continues_bundle { bundle_writes - self.write_count } else { own_writes };
        PartCharge { write_count, continues_bundle }
    }

    pub fn push_part(&mut self, part: Part) -> PartCharge {
        let charge = self.compute_charge(part);
        if !charge.continues_bundle {
            self.leases.clear();
            (self.footprint, self.write_count) = (Footprint::default(), 0);
        }
        self.leases.extend(part.lease);
        self.footprint = self.footprint.add_part(part.footprint);
        self.write_count += charge.write_count;
        charge
    }
}

pub fn encode_bundle<'a>(parts: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
    let mut encoding = Vec::new();
    parts.into_iter().for_each(|part| write_bytes(&mut encoding, part));
    encoding.into()
}

/// Returns the encodings of the parts, which share the memory of `encoding`.
pub fn decode_bundle(encoding: &Bytes) -> Result<Vec<Bytes>, Error> {
    let (mut reader, mut parts) = (Reader(encoding), Vec::new());
    while !reader.0.is_empty() {
        parts.push(encoding.slice_ref(reader.read_bytes()?));
    }
    Ok(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_part(lease: u64, bytes: u32, delegations: u32) -> Part {
        let footprint = Footprint { bytes, items: delegations, delegations };
        Part { footprint, lease: Some(LeaseId(lease)) }
    }

    /// Returns the cost of each transaction.
    fn charge_parts(budget: Budget, parts: impl IntoIterator<Item = Part>) -> Vec<u32> {
        let (mut bundler, mut costs) = (Bundler::new(budget), Vec::new());
        for charge in parts.into_iter().map(|part| bundler.push_part(part)) {
            costs.extend((!charge.continues_bundle).then_some(0));
            *costs.last_mut().unwrap() += charge.write_count;
        }
        costs
    }

    #[test]
    fn charges_all_bytes_items_and_delegations_of_the_parts() {
        let charge = |budget, bytes, delegations| {
            charge_parts(budget, (0..128).map(|lease| create_part(lease, bytes, delegations)))
        };
        let budget = Budget::default();
        assert_eq!([charge(budget, 127, 0), charge(budget, 128, 0)], [[4], [5]]);
        assert_eq!(charge(Budget { max_write_bytes: 1 << 20, ..budget }, 127, 0), [2]);
        let strict = Budget { max_delegations_per_write: 1, ..budget };
        assert_eq!([charge(strict, 127, 0), charge(strict, 300, 2)], [[4], [256]]);
    }

    #[test]
    fn ends_a_bundle_at_a_repeated_lease_another_kind_a_higher_cost_or_the_limit() {
        let charge = |parts: &[Part]| charge_parts(Budget::default(), parts.iter().copied());
        let [first, second] = [1, 2].map(|lease| create_part(lease, 200, 1));
        assert_eq!(charge(&[first, second, first]), [1, 1]);
        assert_eq!(charge(&[first, Part { lease: None, ..second }, second]), [1, 1, 1]);
        assert_eq!(charge(&[1, 2].map(|lease| create_part(lease, 4096, 1))), [1, 1]);
        assert_eq!(charge(&[1, 2, 3].map(|lease| create_part(lease, 819_000, 1))), [400, 200]);
    }
}
