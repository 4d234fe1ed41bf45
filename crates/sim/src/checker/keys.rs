//! Follows the keys that enter and leave delegations, from the transactions of each block, and
//! checks P2 for direct writes.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_ledger_state::State;
use leasehold_protocol::{
    AddKeys, Answer, Body, Checkpoint, Continuation, Delegate, DelegationInfo, DelegationNumber,
    Effect, Height, KeyList, KeyTable, Operation, Query, RecordSet, decode_operations,
};

use super::find_delegation;
use super::model::read_records;

#[derive(Clone)]
pub struct Deposit {
    pub source: String,
    pub target: String,
    pub amount: u64,
}

pub struct Addition {
    pub keys: KeyList,
    /// In the order of `keys`, after the addition's operations.
    pub values: RecordSet,
    pub deposits: Vec<Deposit>,
    /// The height of the checkpoint that covers it, and whether that accepts it.
    pub result: Option<(Height, bool)>,
}

#[derive(Default)]
pub struct KeyHistory {
    /// By their delegation's origin and their number.
    additions: BTreeMap<(DelegationNumber, u32), Addition>,
    /// The keys of those that no checkpoint covers yet.
    pending_additions: BTreeMap<(DelegationNumber, u32), KeyList>,
    /// The transfers of those additions to keys that their delegation held already.
    pending_deposits: BTreeMap<(DelegationNumber, u32), Vec<Deposit>>,
    /// Those whose addition was declined or overtaken by the outcome. The model drains them.
    pub returned_deposits: Vec<Deposit>,
    /// The added keys that an executor accepted, or declined, in a committed checkpoint.
    pub accepted_keys: BTreeSet<String>,
    pub declined_keys: BTreeSet<String>,
}

fn get_origin(state: &State, number: DelegationNumber) -> DelegationNumber {
    find_delegation(state, number).expect("a delegation is retained").assignment.origin
}

fn find_latest(state: &State, origin: DelegationNumber) -> DelegationInfo {
    let answer = state.answer_query(&Query::DelegationByOrigin(origin));
    let Ok(Answer::Delegations(mut found)) = answer else { unreachable!("{answer:?}") };
    found.pop().flatten().expect("a delegation is retained")
}

fn read_key_table(state: &State, number: DelegationNumber) -> KeyTable {
    let answer = state.answer_query(&Query::Checkpoint(number));
    let Ok(Answer::Checkpoint(Some(committed))) = answer else { unreachable!("{answer:?}") };
    committed.keys
}

/// Unlike those of its checkpoint, these include the keys of its pending additions.
pub(super) fn list_held_keys(state: &State, number: DelegationNumber) -> KeyList {
    let answer = state.answer_query(&Query::Delegations { numbers: vec![number], with_keys: true });
    let Ok(Answer::Delegations(mut found)) = answer else { unreachable!("{answer:?}") };
    found.pop().flatten().and_then(|info| info.keys).expect("a delegation is retained")
}

impl KeyHistory {
    pub(super) fn check_block(
        &mut self,
        [previous_state, state]: [&State; 2],
        transactions: &[(Body, Effect)],
    ) {
        let mut unlocked = BTreeSet::new();
        for (body, effect) in transactions {
            let unpaid_keys;
            let written = match (body, effect) {
                (Body::Write { keys, .. }, _) => vec![keys],
                (
                    Body::Delegate(Delegate { keys, unlocked_keys, .. }),
                    Effect::Delegated { is_new: true, .. },
                ) => vec![keys, unlocked_keys],
                (Body::AddKeys(request), &Effect::KeysAdded { delegation, addition_count }) => {
                    let id = (get_origin(state, delegation), addition_count);
                    assert!(
                        !self.additions.contains_key(&id),
                        "keys: addition {id:?} is new twice"
                    );
                    let deposits = self.list_deposits(previous_state, request, id.0, &unlocked);
                    let is_unpaid = |key: &&str| deposits.iter().all(|it| it.target != *key);
                    unpaid_keys = KeyList::new(request.unlocked_keys.iter().filter(is_unpaid))
                        .expect("the keys are valid");
                    let addition = Addition {
                        keys: request.keys.clone(),
                        values: read_records(state, &Query::Records(request.keys.clone())).values,
                        deposits: deposits.clone(),
                        result: None,
                    };
                    self.additions.insert(id, addition);
                    self.pending_deposits.insert(id, deposits);
                    self.pending_additions.insert(id, request.keys.clone());
                    vec![&request.keys, &unpaid_keys]
                }
                (Body::Commit(commit), _) => {
                    for checkpoint in &commit.checkpoints {
                        let keys = self.follow_checkpoint(previous_state, checkpoint);
                        unlocked.extend(keys.into_iter().map(|key| (checkpoint.delegation, key)));
                    }
                    continue;
                }
                _ => continue,
            };
            written
                .into_iter()
                .for_each(|keys| check_locks([previous_state, state], keys, &unlocked));
        }
        let has_outcome = |&(origin, _): &_, _: &mut _| {
            let end = find_latest(state, origin).end;
            end.is_some_and(|end| matches!(end.continuation, Continuation::Terminal(_)))
        };
        let overtaken = self.pending_deposits.extract_if(.., has_outcome);
        self.returned_deposits.extend(overtaken.flat_map(|(_, deposits)| deposits));
    }

    /// Returns how many additions of `origin` the checkpoints up to `height` cover.
    pub fn count_covered_additions(&self, origin: DelegationNumber, height: Height) -> u32 {
        let additions = self.additions.range((origin, 0)..(origin, u32::MAX));
        additions.filter(|(_, it)| it.result.is_some_and(|result| result.0 <= height)).count()
            as u32
    }

    pub fn get_addition(&self, origin: DelegationNumber, number: u32) -> &Addition {
        self.additions.get(&(origin, number)).expect("snapshots: an addition has not committed")
    }

    pub fn has_pending_deposit(&self, key: &str) -> bool {
        self.pending_deposits.values().flatten().any(|deposit| deposit.target == key)
    }

    /// `unlocked` are the keys that earlier checkpoints of this block have unlocked.
    fn list_deposits(
        &self,
        previous_state: &State,
        request: &AddKeys,
        origin: DelegationNumber,
        unlocked: &BTreeSet<(DelegationNumber, String)>,
    ) -> Vec<Deposit> {
        // It may have been resumable before this block, and then had no locks.
        let number = find_latest(previous_state, origin).assignment.number;
        let held_keys = list_held_keys(previous_state, number);
        let is_held = |key: &str| {
            let mut added = self.pending_additions.range((origin, 0)..(origin, u32::MAX));
            added.any(|(_, keys)| keys.iter().any(|it| it == key))
                || held_keys.iter().any(|it| it == key)
                    && !unlocked.contains(&(number, key.to_owned()))
        };
        let keys: Vec<_> = request.keys.iter().chain(request.unlocked_keys.iter()).collect();
        let to_deposit = |operation| {
            let Ok(Operation::Transfer { record, target, amount, .. }) = operation else {
                return None;
            };
            let [source, target] = [record, target].map(|it| keys[usize::from(it)].to_owned());
            is_held(&target).then_some(Deposit { source, target, amount })
        };
        decode_operations(&request.operations).filter_map(to_deposit).collect()
    }

    /// Returns the keys that the checkpoint releases or declines.
    fn follow_checkpoint(
        &mut self,
        previous_state: &State,
        checkpoint: &Checkpoint,
    ) -> Vec<String> {
        let Some(changes) = &checkpoint.key_changes else { return Vec::new() };
        let table = read_key_table(previous_state, checkpoint.delegation);
        let to_text = |key: &leasehold_protocol::EncodedKey| {
            key.to_text(&table).expect("the checkpoint is valid")
        };
        let mut unlocked: Vec<_> = changes.released.iter().map(|(key, _)| to_text(key)).collect();
        let inserted: Vec<_> = changes.inserted.iter().map(to_text).collect();
        let origin = get_origin(previous_state, checkpoint.delegation);
        let covered = (origin, 0)..=(origin, changes.addition_count);
        for (id, keys) in self.pending_additions.extract_if(covered, |_, _| true) {
            let mut deposits = self.pending_deposits.remove(&id);
            for key in keys.iter().map(str::to_owned) {
                let is_accepted = inserted.contains(&key) || unlocked.contains(&key);
                let result = Some((previous_state.get_height() + 1, is_accepted));
                self.additions.entry(id).and_modify(|it| it.result = result);
                if is_accepted {
                    self.accepted_keys.insert(key);
                } else {
                    self.returned_deposits.extend(deposits.take().into_iter().flatten());
                    self.declined_keys.insert(key.clone());
                    unlocked.push(key);
                }
            }
        }
        unlocked
    }
}

/// A transaction has written or locked `keys`. If a delegation held one before the block and
/// outlives the block, an earlier checkpoint of the block must have `unlocked` it.
fn check_locks(
    [previous_state, state]: [&State; 2],
    keys: &KeyList,
    unlocked: &BTreeSet<(DelegationNumber, String)>,
) {
    if keys.is_empty() {
        return;
    }
    let before = read_records(previous_state, &Query::Records(keys.clone()));
    for (key, metadata) in keys.iter().zip(before.metadata) {
        let Some((holder, _)) = metadata.delegation else { continue };
        let info = find_delegation(state, holder).expect("a delegation is retained");
        assert!(
            info.end.is_some() && !info.is_reserved || unlocked.contains(&(holder, key.to_owned())),
            "P2: block {} writes {key}, which delegation {holder} has not released",
            state.get_height()
        );
    }
}
