//! Delegations, leases, outcomes and receipts.

use leasehold_client::protocol::{
    self, AbandonCause, Assignment, Continuation, DelegationInfo, DelegationNumber, Effect, End,
    EndReason, Height, HolderRank, LeaseId, LeaseInfo, Outcome, OutcomeEntry, PrincipalId, Receipt,
    Remainder, Sequence, SlotState, TemporaryRecords, Terms,
};

use crate::value::{ToValue, Value, create_variant, to_items};

macro_rules! convert_numbers {
    ($($name:ty),*) => {$(
        impl ToValue for $name {
            fn to_value(&self) -> Value {
                self.0.to_value()
            }
        }
    )*};
}
convert_numbers!(DelegationNumber, Height, LeaseId, PrincipalId, Sequence);

convert_structs! {
    Assignment { number, origin, lease, start_height }
    DelegationInfo {
        assignment, name, owner, executor, terms, revoke_height, committed_sequence,
        committed_height, slots, end, keys, prefixes, temporary, private_prefixes, public,
        standby,
        is_reserved, region, program_error, upgrade_error,
    }
    End { height, is_reverted, reason, continuation }
    HolderRank { delegation, epoch }
    LeaseInfo {
        id, executor, address, capacity, delegation_count, renewal_height, expiry_height,
        is_draining, is_cordoned, region, zone, utilization_percent,
    }
    OutcomeEntry { cursor, height, owner, name, number, committed_sequence, outcome }
    Receipt { height, index, result }
    Remainder { prefix, target }
    SlotState { slot, count, epoch_starts, rank }
    TemporaryRecords { prefixes, remainders }
}

impl ToValue for Terms {
    fn to_value(&self) -> Value {
        let Self { end_height, checkpoint_interval_ms, weight, closed_slots, .. } = self;
        let closed_slots = Value::Amount(*closed_slots);
        let program = self.program.map(|program| {
            let tick_ms = program.tick_period_ns.map(|period| (period + 500_000) / 1_000_000);
            let random_seed = program.random_seed.map(Value::Amount);
            let previous_hash = self.upgrade.previous.map(|hash| hash.to_string());
            map! { hash: program.hash.to_string(), previous_hash, tick_ms, tick_ns: program.tick_period_ns, random_seed, fuel: program.fuel_limit }
        });
        let recovery_timeout_ms = self.get_recovery_timeout().as_millis() as u64;
        map! { end_height, checkpoint_interval_ms, weight, closed_slots, recovery_timeout_ms, record: self.is_recorded, program }
    }
}

impl ToValue for protocol::PublicKeys {
    fn to_value(&self) -> Value {
        let protocol::KeySet { keys, prefixes } = self.get_list().cloned().unwrap_or_default();
        map! { kind: self.get_name(), keys, prefixes }
    }
}

impl ToValue for EndReason {
    fn to_value(&self) -> Value {
        let name = match self {
            Self::Finished => "finished",
            Self::TimedOut => "timed_out",
            Self::Moved => "moved",
            Self::Revoked => "revoked",
            Self::LeaseExpired => "lease_expired",
            Self::ProgramFailed => "program_failed",
        };
        name.to_value()
    }
}

impl ToValue for Continuation {
    fn to_value(&self) -> Value {
        match self {
            Self::Resumable => create_variant("resumable", &()),
            Self::Successor(assignment) => create_variant("successor", assignment),
            Self::Terminal(outcome) => create_variant("terminal", outcome),
            Self::Recoverable => create_variant("recoverable", &()),
            Self::Recovered(assignment) => create_variant("recovered", assignment),
        }
    }
}

impl ToValue for Outcome {
    fn to_value(&self) -> Value {
        match self {
            Self::Finished { result } => create_variant("finished", &&result[..]),
            Self::TimedOut => create_variant("timed_out", &()),
            Self::Abandoned(cause) => create_variant("abandoned", cause),
        }
    }
}

impl ToValue for AbandonCause {
    fn to_value(&self) -> Value {
        match self {
            Self::Closed => create_variant("closed", &()),
            Self::NotResumed => create_variant("not_resumed", &()),
            Self::KeysChanged(keys) => create_variant("keys_changed", keys),
            Self::Reclaimed => create_variant("reclaimed", &()),
            Self::ProgramFailed(message) => create_variant("program_failed", message),
        }
    }
}

impl<T: ToValue> ToValue for Result<T, protocol::Error> {
    fn to_value(&self) -> Value {
        match self {
            Ok(value) => create_variant("ok", value),
            Err(error) => create_variant("error", error),
        }
    }
}

impl ToValue for Effect {
    fn to_value(&self) -> Value {
        match self {
            Self::Delegated { assignment, is_new } => {
                create_variant("delegated", &map! { assignment, is_new })
            }
            Self::Resumed(results) => create_variant("resumed", results),
            Self::Batch { failures } => {
                let failures =
                    failures.iter().map(|(delegation, error)| map! { delegation, error });
                create_variant("batch", &to_items(failures))
            }
            _ => create_variant("done", &()),
        }
    }
}
