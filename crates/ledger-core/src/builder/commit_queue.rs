//! The commits that have arrived and are not yet in a block.
//!
//! Credits keep this queue near one block. It is longer only when executors resend their commits
//! to a new leader, or miss a deadline.

use std::collections::BTreeMap;

use leasehold_protocol::limits::BLOCK_TIME;
use leasehold_protocol::{Bundler, Error, LeaseId, Part, SignedTransaction};

use super::Allowance;

const LEASE_LIMIT_BLOCKS: u32 = 2;
const TOTAL_LIMIT_BLOCKS: u32 = 8;
/// Renewals and reconfigurations are exempt from the limits in writes, so that a backlog of
/// checkpoints expires no lease and delays no failover.
const MAX_LEASE_EXEMPTIONS: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CommitKind {
    /// Needs a credit, or room in the periodic class.
    Checkpoints,
    Renewal,
    Reconfiguration,
}

pub(super) struct QueuedCommit {
    pub lease: LeaseId,
    pub part: Part,
    /// The cost outside a bundle, which is what credits count.
    pub write_count: u32,
    pub kind: CommitKind,
    pub transaction: SignedTransaction,
    /// The open block has reserved room for it, so it needs no credit.
    pub is_admitted: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct LeaseUsage {
    write_count: u32,
    exempt_count: u32,
}

impl Allowance {
    /// Appends `part` and returns its charge, if it fits and `select` then accepts it.
    fn charge_part(
        &mut self,
        bundler: &mut Bundler,
        part: Part,
        select: impl FnOnce() -> bool,
    ) -> Option<u32> {
        let fits = bundler.compute_charge(part).write_count <= self.write_count;
        if !fits && !self.may_skip {
            self.write_count = 0;
        }
        let write_count = (fits && select()).then(|| bundler.push_part(part).write_count)?;
        self.write_count -= write_count;
        Some(write_count)
    }
}

pub(super) struct CommitQueue {
    block_writes: u32,
    /// In arrival order.
    commits: Vec<QueuedCommit>,
    usage: BTreeMap<LeaseId, LeaseUsage>,
    write_count: u32,
}

impl CommitQueue {
    pub fn new(block_writes: u32) -> Self {
        Self { block_writes, commits: Vec::new(), usage: BTreeMap::new(), write_count: 0 }
    }

    pub fn get_write_count(&self) -> u32 {
        self.write_count
    }

    pub fn count_unadmitted_writes(&self) -> u32 {
        self.commits.iter().filter(|it| !it.is_admitted).map(|it| it.write_count).sum()
    }

    /// Admits the commits that `take_commits` would remove. Returns the writes that they need.
    pub fn admit_commits(&mut self, bundler: &Bundler, allowance: Allowance) -> u32 {
        let (mut bundler, mut rest, mut admitted_writes) = (bundler.clone(), allowance, 0);
        for commit in self.commits.iter_mut().filter(|commit| !commit.is_admitted) {
            if let Some(write_count) = rest.charge_part(&mut bundler, commit.part, || true) {
                commit.is_admitted = true;
                admitted_writes += write_count;
            }
        }
        admitted_writes
    }

    pub fn cancel_admissions(&mut self) {
        self.commits.iter_mut().for_each(|commit| commit.is_admitted = false);
    }

    pub fn iterate_commits(&self) -> impl Iterator<Item = &QueuedCommit> {
        self.commits.iter()
    }

    pub fn push_commit(&mut self, commit: QueuedCommit) -> Result<(), Error> {
        let mut usage = self.usage.get(&commit.lease).copied().unwrap_or_default();
        usage.write_count += commit.write_count;
        let is_exempt = commit.kind != CommitKind::Checkpoints;
        usage.exempt_count += u32::from(is_exempt);
        let is_full = if is_exempt {
            usage.exempt_count > MAX_LEASE_EXEMPTIONS
        } else {
            usage.write_count > self.block_writes.saturating_mul(LEASE_LIMIT_BLOCKS)
                || self.write_count > self.block_writes.saturating_mul(TOTAL_LIMIT_BLOCKS)
        };
        if is_full {
            return Err(Error::Overloaded {
                reason: format!("the commit queue of lease {} is full", commit.lease),
                retry_after_ms: BLOCK_TIME.as_millis() as u32,
            });
        }
        self.usage.insert(commit.lease, usage);
        self.write_count += commit.write_count;
        self.commits.push(commit);
        Ok(())
    }

    /// Removes, in arrival order, the commits that `allowance` permits and `select` accepts.
    /// `bundler` is that of the block that they will continue.
    pub fn take_commits(
        &mut self,
        bundler: &Bundler,
        mut allowance: Allowance,
        mut select: impl FnMut(&QueuedCommit) -> bool,
    ) -> Vec<QueuedCommit> {
        let mut bundler = bundler.clone();
        let taken: Vec<_> = (self.commits)
            .extract_if(.., |commit| {
                allowance.charge_part(&mut bundler, commit.part, || select(commit)).is_some()
            })
            .collect();
        for commit in &taken {
            self.write_count -= commit.write_count;
            let usage = self.usage.get_mut(&commit.lease).expect("push_commit added it");
            usage.write_count -= commit.write_count;
            usage.exempt_count -= u32::from(commit.kind != CommitKind::Checkpoints);
            if *usage == LeaseUsage::default() {
                self.usage.remove(&commit.lease);
            }
        }
        taken
    }
}
