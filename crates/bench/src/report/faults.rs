//! The faults of a run, and the exclusions that follow from them.

use std::ops::Range;
use std::path::Path;

use leasehold_checker::Nanos;
use leasehold_config::{ConfigError, InvalidKey, load_toml};
use leasehold_protocol::limits::VOTER_COUNT;
use serde::Deserialize;

use super::{Interruption, StandbyChange};
use crate::clock::{SECOND, to_nanos};
use crate::scenario::Action;

/// P4's bound, which is also how long after its fault a delegation may still revert.
pub const REVERT_DEADLINE: Nanos = 15 * SECOND;
const OUTAGE_EXCLUSION: Nanos = 30 * SECOND;
/// A shorter pause does not excuse a revert.
const HARMLESS_PAUSE: Nanos = 3 * SECOND;
/// Covers the skew between machines' clocks, and ticks that were in flight when a fault began.
const ATTRIBUTION_TOLERANCE: Nanos = SECOND;

#[derive(Clone, Debug)]
pub struct Fault {
    pub action: Action,
    pub executors: Vec<String>,
    pub voters: Vec<String>,
    pub archives: Vec<String>,
    pub relays: Vec<String>,
    /// The target was `ledger_all`.
    pub is_outage: bool,
    pub start: Nanos,
    /// The restart, or the end of the pause or partition. `Nanos::MAX` until then.
    pub end: Nanos,
    /// When the voters served reads again.
    pub recovered_at: Nanos,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    #[serde(default)]
    fault: Vec<NamedFault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedFault {
    action: Action,
    #[serde(default)]
    executors: Vec<String>,
    #[serde(default)]
    voters: Vec<String>,
    #[serde(default)]
    relays: Vec<String>,
    start_unix_s: f64,
    duration_s: f64,
}

/// Reads the faults that were injected from outside a run.
pub fn load_faults(path: &Path, run_start_unix_s: f64) -> Result<Vec<Fault>, ConfigError> {
    let file = load_toml(path, |file: &mut FaultFile| {
        for (index, fault) in file.fault.iter().enumerate() {
            let refuse =
                |key, text: &str| Err(InvalidKey::new(format!("fault[{index}].{key}"), text));
            let node_count = fault.executors.len() + fault.voters.len() + fault.relays.len();
            if !fault.action.is_fault() || node_count == 0 {
                return refuse(
                    "action",
                    "expected a fault action, with executors, voters or relays",
                );
            } else if fault.start_unix_s < run_start_unix_s {
                return refuse("start_unix_s", &format!("the run began at {run_start_unix_s}"));
            }
        }
        Ok(())
    })?;
    let convert = |fault: NamedFault| {
        let start = to_nanos(fault.start_unix_s - run_start_unix_s);
        let end = start.saturating_add(to_nanos(fault.duration_s));
        let NamedFault { action, executors, voters, relays, .. } = fault;
        let is_outage = voters.len() >= VOTER_COUNT;
        Fault {
            action,
            executors,
            voters,
            archives: Vec::new(),
            relays,
            is_outage,
            start,
            end,
            recovered_at: end,
        }
    };
    Ok(file.fault.into_iter().map(convert).collect())
}

pub(super) struct Exclusions<'a>(pub &'a [Fault]);

impl<'a> Exclusions<'a> {
    pub fn list_outage_ranges(&self) -> impl Iterator<Item = Range<Nanos>> {
        let outages = self.0.iter().filter(|fault| fault.is_outage);
        outages.map(|fault| fault.start..fault.end.saturating_add(OUTAGE_EXCLUSION))
    }

    pub fn overlaps_outage(&self, range: Range<Nanos>) -> bool {
        self.list_outage_ranges()
            .any(|outage| outage.start <= range.end && range.start < outage.end)
    }

    /// Returns whether a fault of an executor or a relay explains why a spectator has got nothing since `time`.
    pub fn explains_silence(&self, time: Nanos) -> bool {
        self.0.iter().any(|fault| {
            fault.executors.len() + fault.relays.len() > 0
                && (fault.start.saturating_sub(ATTRIBUTION_TOLERANCE)..=fault.end).contains(&time)
        })
    }

    /// Returns the part of `range` in which fewer than three voters were connected and recovered.
    pub fn measure_quorum_loss(&self, range: Range<Nanos>) -> Nanos {
        const STEP: Nanos = SECOND / 20;
        let end = self.0.iter().map(|fault| fault.recovered_at).max().unwrap_or(0).min(range.end);
        let lacks_quorum = |time: &Nanos| {
            let active = self.0.iter().filter(|f| (f.start..f.recovered_at).contains(time));
            active.map(|fault| fault.voters.len()).sum::<usize>() > VOTER_COUNT / 2
        };
        (range.start..end).step_by(STEP as usize).filter(lacks_quorum).count() as Nanos * STEP
    }

    /// Returns the time that P4 bounds: for how long, with a quorum, probes showed records to be
    /// locked by a delegation that was not being served.
    pub fn measure_lock(&self, fault: &Fault, effects: &Interruption) -> Nanos {
        // A delegation that continued was served again from the fault's end. Others never were.
        let continued_until = effects.latest_refused_probe_at.map(|time| time.min(fault.end));
        let end = continued_until.max(effects.latest_unserved_lock_at).unwrap_or(0);
        end.saturating_sub(fault.start + self.measure_quorum_loss(fault.start..end))
    }

    /// Returns the fault that explains an interruption of `executor`. A lease can outlive its
    /// fault, so one with reverts may begin later.
    pub fn find_cause(
        &self,
        executor: &str,
        began_at: Nanos,
        has_reverts: bool,
    ) -> Option<&'a Fault> {
        let tolerance = if has_reverts { REVERT_DEADLINE } else { ATTRIBUTION_TOLERANCE };
        let explains = |fault: &&Fault| {
            let delay = began_at.saturating_sub(fault.end);
            fault.start <= began_at + ATTRIBUTION_TOLERANCE
                && fault.executors.iter().any(|name| name == executor)
                && delay <= tolerance + self.measure_quorum_loss(fault.end..began_at)
        };
        self.0.iter().filter(explains).max_by_key(|fault| fault.start)
    }

    /// Returns whether either executor of `change` had a fault. An unknown one may be any.
    pub fn explains_change(&self, change: &StandbyChange) -> bool {
        let is_involved = |name: &&String| {
            change.executors.iter().any(|executor| executor.as_ref().is_none_or(|it| it == *name))
        };
        let mut faulted = self.0.iter().flat_map(|fault| &fault.executors).filter(is_involved);
        faulted.any(|name| self.find_cause(name, change.sealed_at, change.is_expiry).is_some())
    }
}

impl Fault {
    pub(super) fn permits_reverts(&self) -> bool {
        self.action != Action::Pause || self.end - self.start >= HARMLESS_PAUSE
    }
}
