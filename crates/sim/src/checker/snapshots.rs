//! An executor's snapshot has exactly the keys and values that follow from the preceding checkpoint,
//! the additions that it counts, and the transfers that it marks.

use std::collections::BTreeMap;

use leasehold_client_core::State;
use leasehold_protocol::{
    Answer, CommittedState, DelegationNumber, Height, KeyList, KeyPreamble, KeyTable, Operation,
    Query, decode_operations,
};

use super::keys::Addition;
use super::{Checker, TransferId};
use crate::genesis::{ITEM_VALUE, get_balance_key, get_item_key};
use crate::program::{TimerRecord, get_timer_key};

type Value = Option<Vec<u8>>;
type Records = BTreeMap<String, Value>;

/// What a transaction does besides its transfer.
#[derive(Default)]
struct SideEffects {
    /// Its puts and deletions.
    writes: Vec<(String, Value)>,
    released_keys: Vec<String>,
    /// The ledger pays the transfer's target, and not the executor.
    is_credit: bool,
}

#[derive(Default)]
pub struct SubmissionHistory {
    side_effects: BTreeMap<TransferId, SideEffects>,
    /// The writes of transactions without a mark, which any later state may include.
    unmarked_writes: Vec<(String, Value)>,
}

impl SubmissionHistory {
    /// `encoding` is a transaction, and not a call, for a delegation with `original_keys`.
    pub fn record_transaction(
        &mut self,
        transfer: Option<TransferId>,
        original_keys: &KeyList,
        encoding: &[u8],
    ) {
        let (preamble, operations) = KeyPreamble::split(encoding).expect("the SDK encoded it");
        let get_key = |id| preamble.find_key(original_keys, id).expect("it has a key").to_owned();
        let released_keys = preamble.releases.iter().copied().map(get_key).collect();
        let mut effects = SideEffects { released_keys, ..SideEffects::default() };
        for operation in decode_operations(operations).flatten() {
            match operation {
                Operation::Put { record, value } => {
                    effects.writes.push((get_key(record), Some(value.to_vec())));
                }
                Operation::Delete { record } => effects.writes.push((get_key(record), None)),
                Operation::Credit { .. } => effects.is_credit = true,
                _ => {}
            }
        }
        match transfer {
            Some(id) => drop(self.side_effects.insert(id, effects)),
            None => self.unmarked_writes.extend(effects.writes),
        }
    }
}

fn collect_records<'a>(
    keys: &KeyList,
    values: impl Iterator<Item = Option<&'a [u8]>>,
) -> impl Iterator<Item = (String, Value)> {
    keys.iter().zip(values).map(|(key, value)| (key.to_owned(), value.map(<[u8]>::to_vec)))
}

/// Panics if `records` lacks `key`, because an executor cannot write a key that it does not hold.
fn add_integer(records: &mut Records, key: &str, addend: i64) {
    let Some(Some(value)) = records.get_mut(key) else { panic!("P2: an executor writes {key}") };
    let integer = i64::from_le_bytes(value[..].try_into().expect("a balance has 8 bytes"));
    *value = (integer + addend).to_le_bytes().to_vec();
}

/// A key table need not list an absent record under an owned prefix.
fn remove_absent_records(records: &mut Records, table: &KeyTable) {
    records.retain(|key, value| value.is_some() || table.find_prefix(key).is_none());
}

impl Checker {
    pub(super) fn find_checkpoint(
        &self,
        number: DelegationNumber,
        height: Height,
    ) -> Option<CommittedState> {
        match self.get_state_at(height).answer_query(&Query::Checkpoint(number)) {
            Ok(Answer::Checkpoint(checkpoint)) => checkpoint,
            _ => None,
        }
    }

    /// `state` is from an executor, and has the private records too.
    pub fn check_snapshot(&self, state: &State) {
        let (number, sequence) = (state.delegation, state.sequence);
        let info = self.find_delegation(number).expect("it is retained");
        let origin = info.assignment.origin;
        let find_earlier = |height| {
            let checkpoint = self.find_checkpoint(number, height)?;
            let addition_count = self.model.keys.count_covered_additions(origin, height);
            (checkpoint.sequence <= sequence
                && addition_count <= state.key_table.get_addition_count())
            .then_some((checkpoint, addition_count))
        };
        // Later blocks have the successor's results of additions, which may differ.
        let end_height = info.end.as_ref().map_or(self.get_height() + 1, |end| end.height);
        let mut heights = (info.assignment.start_height.0..end_height.0).rev().map(Height);
        let Some((checkpoint, addition_count)) = heights.find_map(find_earlier) else {
            panic!("snapshots: sequence {sequence} of delegation {number} precedes its start");
        };
        let mut expected: Records =
            collect_records(checkpoint.keys.get_keys(), checkpoint.records.iter()).collect();
        let mut actual: Records = collect_records(&state.keys, state.values.iter()).collect();
        let additions = (addition_count + 1..=state.key_table.get_addition_count())
            .map(|number| self.model.keys.get_addition(origin, number));
        let sequence_count = sequence.0 - checkpoint.sequence.0;
        self.advance_records(
            &mut expected,
            &info.name,
            (additions, end_height),
            sequence_count,
            &actual,
        );
        remove_absent_records(&mut actual, &state.key_table);
        remove_absent_records(&mut expected, &checkpoint.keys);
        for key in expected.keys().chain(actual.keys()) {
            let (expected, actual) = (expected.get(key), actual.get(key));
            assert!(
                expected == actual,
                "snapshots: at sequence {sequence} of delegation {number}, {key} should be \
                 {expected:?}, not {actual:?}"
            );
        }
    }

    /// Applies `additions` and `sequence_count` transactions to the `records` of the match `name`.
    /// `actual` only chooses among the possible histories: the transfers, the order of their puts,
    /// the ticks that ran, and the results of additions that are uncovered at `end_height`.
    fn advance_records<'a>(
        &self,
        records: &mut Records,
        name: &str,
        (additions, end_height): (impl Iterator<Item = &'a Addition>, Height),
        sequence_count: u64,
        actual: &Records,
    ) {
        let [earlier_marks, marks] = [&*records, actual]
            .map(|it| self.model.list_marked(name, it[name].as_deref().unwrap_or_default()));
        let transfers: Vec<_> =
            marks.into_iter().filter(|id| !earlier_marks.contains(id)).collect();
        let other_count = sequence_count
            .checked_sub(transfers.len() as u64)
            .expect("snapshots: a state has more transfers than sequences");
        let effects: Vec<_> =
            transfers.iter().filter_map(|id| self.submissions.side_effects.get(id)).collect();
        let released_keys: Vec<_> = effects.iter().flat_map(|it| &it.released_keys).collect();

        // A released key can be added again only after a checkpoint, so additions come first.
        for addition in additions {
            let is_visible =
                |key: &str| actual.contains_key(key) || released_keys.iter().any(|it| *it == key);
            let result = addition.result.filter(|result| result.0 <= end_height);
            if result.map_or_else(|| addition.keys.iter().all(is_visible), |result| result.1) {
                records.extend(collect_records(&addition.keys, addition.values.iter()));
                for deposit in &addition.deposits {
                    add_integer(records, &deposit.target, deposit.amount as i64);
                }
            }
        }

        let mut item_counts = BTreeMap::<String, i64>::new();
        for &id in &transfers {
            let transfer = self.model.get_transfer(id);
            let is_credit = self.submissions.side_effects.get(&id).is_some_and(|it| it.is_credit);
            let sides = [(transfer.source, -1), (transfer.target, 1)];
            for &(account, sign) in &sides[..if is_credit { 1 } else { 2 }] {
                add_integer(records, &get_balance_key(account), sign * transfer.amount as i64);
                if transfer.moves_item {
                    *item_counts.entry(get_item_key(account)).or_default() += sign;
                }
            }
        }
        for (key, count) in &mut item_counts {
            *count += i64::from(records.get(key).is_some_and(Option::is_some));
            assert!((0..=1).contains(count), "conservation: a snapshot has {count} of {key}");
        }

        // Each of these writes is applied, so a key has the value of one of them.
        let writes = effects.iter().flat_map(|it| &it.writes);
        records.extend(writes.clone().cloned());
        let unmarked_writes = self.submissions.unmarked_writes.iter().filter(|_| other_count > 0);
        let is_last = |(key, value): &&(String, Value)| actual.get(key).unwrap_or(&None) == value;
        records.extend(writes.chain(unmarked_writes).filter(is_last).cloned());
        let to_item = |count| (count == 1).then(|| ITEM_VALUE.to_vec());
        records.extend(item_counts.into_iter().map(|(key, count)| (key, to_item(count))));

        let all_marks = [earlier_marks, transfers].concat();
        records.insert(name.to_owned(), Some(self.model.encode_marks(name, &all_marks)));
        let timer_key = get_timer_key(name);
        if let (Some(Some(earlier)), Some(Some(later))) =
            (records.get_mut(&timer_key), actual.get(&timer_key))
            && TimerRecord::is_reachable(earlier, later, other_count)
        {
            earlier.clone_from(later);
        }
        records.retain(|key, _| !released_keys.contains(&key));
    }
}
