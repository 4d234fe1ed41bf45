//! The two limits of the chain and of each principal: on its whole state, and on the part in memory.

use leasehold_protocol::{Error, Height, Parameters, PrincipalId, Quota, Usage, UsageKind};

use crate::State;
use crate::store::{ByteMap, define_map_set, encode_tuple};

/// They hold 500 million records of 64 bytes and a day of 100,000 five-minute matches: 73 GB.
const DEFAULT_CHAIN_BYTES: u64 = 128 << 30;
const DEFAULT_QUOTA_BYTES: u64 = 96 << 30;
/// With its retained versions, the chain's takes up to 32 GiB.
const DEFAULT_CHAIN_MEMORY_BYTES: u64 = 16 << 30;
const DEFAULT_QUOTA_MEMORY_BYTES: u64 = 8 << 30;
/// The least limit on the chain's memory, and the same in full blocks. The retained blocks, the
/// caches and the connections' buffers take what a lower one would leave of twice the limit.
const MIN_CHAIN_MEMORY_BYTES: u64 = 1 << 30;
const MIN_CHAIN_MEMORY_BLOCKS: u64 = 320;

define_map_set! {
    struct MemoryLimits {
        /// `LimitSubject::encode_key` to the bytes, if those are not the default.
        memory_limits: ByteMap,
    }
}

#[derive(Clone, Copy)]
pub(crate) enum LimitSubject {
    Chain,
    /// Every principal that has no limit of its own.
    Default,
    Principal(PrincipalId),
}

impl LimitSubject {
    fn encode_key(self) -> impl std::ops::Deref<Target = [u8]> {
        encode_tuple(&[match self {
            Self::Chain => u64::MAX,
            Self::Default => u64::MAX - 1,
            Self::Principal(id) => id.0.into(),
        }])
    }
}

impl MemoryLimits {
    pub fn get_limit(&self, subject: LimitSubject) -> u64 {
        self.memory_limits.get_decoded(&subject.encode_key()).unwrap_or_else(|| match subject {
            LimitSubject::Chain => DEFAULT_CHAIN_MEMORY_BYTES,
            LimitSubject::Default => DEFAULT_QUOTA_MEMORY_BYTES,
            LimitSubject::Principal(_) => self.get_limit(LimitSubject::Default),
        })
    }

    pub fn set_limit(&mut self, subject: LimitSubject, limit_bytes: Option<u64>) {
        match limit_bytes {
            Some(limit_bytes) => {
                self.memory_limits.insert_encoded(&subject.encode_key(), &limit_bytes)
            }
            None => self.memory_limits.remove(&subject.encode_key()),
        }
    }
}

/// What one limit of a [`Quota`] counts.
#[derive(Clone, Copy)]
pub(crate) enum Resource {
    Total,
    Memory,
}

impl Resource {
    /// Omits the memory if the limit on the total bounds it as well.
    pub fn iterate_limited(quota: &Quota) -> impl Iterator<Item = Self> + use<> {
        let has_memory_limit = quota.memory_limit_bytes < quota.limit_bytes;
        [Self::Total].into_iter().chain(has_memory_limit.then_some(Self::Memory))
    }

    pub fn count_bytes(self, usage: &Usage) -> u64 {
        match self {
            Self::Total => usage.get_total_bytes(),
            Self::Memory => usage.get_memory_bytes(),
        }
    }

    pub fn get_limit(self, quota: &Quota) -> u64 {
        match self {
            Self::Total => quota.limit_bytes,
            Self::Memory => quota.memory_limit_bytes,
        }
    }

    /// Yields the usage and the limit of each resource that `iterate_limited` does.
    pub fn iterate_usage(quota: Quota) -> impl Iterator<Item = (u64, u64)> {
        let resources = Self::iterate_limited(&quota);
        resources
            .map(move |resource| (resource.count_bytes(&quota.usage), resource.get_limit(&quota)))
    }
}

impl State {
    pub(crate) fn create_quota(
        &self,
        subject: LimitSubject,
        usage: Usage,
        limit_bytes: u64,
    ) -> Quota {
        let memory_limit_bytes = match self.get_rules().separates_memory_limits {
            true => self.maps.limits.get_limit(subject).min(limit_bytes),
            false => limit_bytes,
        };
        Quota { usage, limit_bytes, memory_limit_bytes }
    }

    pub(crate) fn check_chain_memory_limit(&self, limit_bytes: u64) -> Result<(), Error> {
        let budget = self.get_parameters().budget;
        let block_bytes = u64::from(budget.get_block_writes()) * u64::from(budget.max_write_bytes);
        let min_bytes = MIN_CHAIN_MEMORY_BYTES.max(MIN_CHAIN_MEMORY_BLOCKS * block_bytes);
        if limit_bytes >= min_bytes {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the chain's limit in memory is {limit_bytes} bytes, and a ledger node cannot keep to one \
             below {min_bytes}"
        )))
    }

    /// Returns the kind of the entries of a map in memory, which earlier rules charged as `kind`.
    pub(crate) fn get_memory_kind(&self, kind: UsageKind) -> UsageKind {
        let is_changed = self.get_rules().separates_memory_limits && kind != UsageKind::Receipts;
        if is_changed { UsageKind::Delegations } else { kind }
    }

    /// Begins the first block with the rule `separates_memory_limits`.
    ///
    /// The defaults of the parameters are part of every genesis hash, so this raises them instead.
    /// A chain that has run with a greater limit keeps it for the memory, which is what it counted.
    pub(crate) fn separate_memory_limits(&mut self) {
        self.recharge_memory_maps();
        let own_limits = self.principals.iterate_rows().filter_map(|info| {
            Some((LimitSubject::Principal(info.id), self.get_account(info.id).quota_bytes?))
        });
        let mut old_limits = vec![
            (LimitSubject::Chain, self.header.max_state_bytes),
            (LimitSubject::Default, self.header.default_quota_bytes),
        ];
        old_limits.extend(own_limits);
        for (subject, limit_bytes) in old_limits {
            if self.get_height() > Height(1) && limit_bytes > self.maps.limits.get_limit(subject) {
                self.maps.limits.set_limit(subject, Some(limit_bytes));
            }
        }
        let (header, defaults) = (&mut self.header, Parameters::default());
        let min_bytes = 2 * header.usage.get_total_bytes();
        if header.max_state_bytes == defaults.max_state_bytes {
            header.max_state_bytes = DEFAULT_CHAIN_BYTES.max(min_bytes);
        }
        if header.default_quota_bytes == defaults.default_quota_bytes {
            header.default_quota_bytes = DEFAULT_QUOTA_BYTES.max(min_bytes);
        }
    }
}
