//! Whether a ledger node is safe to stop, by the statuses that the nodes report.
//!
//! A list of statuses has `None` for each node that has not answered.

use std::time::Duration;

use leasehold_protocol::limits::{BLOCK_TIME, VOTER_COUNT};
use leasehold_protocol::{Agreement, NodeRole, NodeStatus};

/// A node that is further behind does not count as current.
const MAX_LAG_BLOCKS: u64 = 3;
/// `can_stop_archive` says nothing about recordings that are younger: the other archive may lag
/// behind, and the gaps of its last blocks do not count yet.
pub const MAX_RECORDING_LAG: Duration = BLOCK_TIME.saturating_mul(2 * MAX_LAG_BLOCKS as u32 + 2);

/// Returns which voters have the leader's state and have synced its log. `statuses` begins with
/// those of the voters. None is current during a dispute, when any restart may remove a digest that
/// the chain needs.
pub fn list_current_voters(statuses: &[Option<NodeStatus>]) -> [bool; VOTER_COUNT] {
    let answers = || statuses.iter().flatten();
    let leader = (answers().filter(|status| status.role == NodeRole::Leader))
        .max_by_key(|status| status.term)
        .filter(|_| answers().all(|status| status.agreement != Agreement::Disputed));
    std::array::from_fn(|index| {
        statuses[index].as_ref().zip(leader).is_some_and(|(status, leader)| {
            status.role != NodeRole::Recovering
                && answers().all(|other| !other.lagging_voters.contains(&status.index))
                && (status.height != leader.height || status.state_hash == leader.state_hash)
                && status.leader == Some(leader.index)
                && status.height + MAX_LAG_BLOCKS >= leader.height
        })
    })
}

/// With all four others, the ledger survives one more failure during the restart.
pub fn can_stop_voter(index: usize, statuses: &[Option<NodeStatus>]) -> bool {
    let are_current = list_current_voters(statuses);
    (0..VOTER_COUNT).all(|other| other == index || are_current[other])
}

/// Whether another archive has all its recordings, and can continue for its consumers. One that does
/// not serve may still have the only copy of a recording. A single archive has no safer time.
/// Of several that have been told to stop, the one with the lowest index goes first.
pub fn can_stop_archive(index: usize, archives: &[Option<NodeStatus>]) -> bool {
    let get_archive = |index: usize| archives[index].as_ref()?.archive;
    let Some(own) = get_archive(index).filter(|_| archives.len() > 1) else { return true };
    let others = (0..archives.len()).filter(|&other| {
        other > index
            || other < index && archives[other].as_ref().is_some_and(|status| !status.is_stopping)
    });
    others.filter_map(get_archive).any(|other| {
        other.is_serving
            && !other.lacks_recordings
            && other.height.map(|height| height + MAX_LAG_BLOCKS) >= own.height
    })
}

/// What a voter that has been told to stop should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopDecision {
    Wait,
    Stop,
    /// The whole ledger has been told to stop, so no time will be safer.
    StopLedger,
}

/// `voters[index]` is the voter's own status. Of several that have been told to stop, the one with
/// the lowest index goes first. `last_stops` has each voter's `is_stopping` as of its last answer.
pub fn decide_voter_stop(
    index: usize,
    voters: &[Option<NodeStatus>],
    last_stops: &[Option<bool>],
) -> StopDecision {
    let is_serving = |status: &&NodeStatus| status.role != NodeRole::Recovering;
    let Some(own_status) = voters[index].as_ref().filter(is_serving) else {
        return StopDecision::Stop;
    };
    let serving = || voters.iter().flatten().filter(is_serving);
    // Silence alone may be a partition, after which the others need this voter.
    let last_stops = || last_stops.iter().flatten();
    let have_others_stopped =
        last_stops().count() > 1 && last_stops().all(|&is_stopping| is_stopping);
    if serving().all(|status| status.is_stopping)
        && (serving().count() > VOTER_COUNT / 2
            || own_status.leader.is_none() && have_others_stopped)
    {
        return StopDecision::StopLedger;
    }
    let are_current = list_current_voters(voters);
    let current_count = are_current.iter().filter(|&&is_current| is_current).count();
    let is_unneeded = !are_current[index] && current_count > VOTER_COUNT / 2;
    let is_first = voters[..index].iter().flatten().all(|status| !status.is_stopping);
    match is_unneeded || is_first && can_stop_voter(index, voters) {
        true => StopDecision::Stop,
        false => StopDecision::Wait,
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{ArchiveStatus, Height, NodeIndex, StateHash};

    use super::StopDecision::{Stop, StopLedger, Wait};
    use super::*;

    fn create_status(index: NodeIndex) -> NodeStatus {
        NodeStatus {
            name: format!("ledger-{index}"),
            index,
            role: if index == 0 { NodeRole::Leader } else { NodeRole::Follower },
            leader: Some(0),
            term: 1,
            height: Height(10),
            state_hash: StateHash([0; 16]),
            agreement: Agreement::Agreed,
            divergence_count: 0,
            lagging_voters: Vec::new(),
            archive: None,
            is_stopping: false,
        }
    }

    /// One letter per voter: current, lagging, recovering, disputed, without a leader, or `-` for
    /// unreachable. An uppercase one has been told to stop.
    fn create_voters(states: &str) -> Vec<Option<NodeStatus>> {
        let create_voter = |(index, state): (NodeIndex, char)| {
            let mut status = create_status(index);
            status.is_stopping = state.is_uppercase();
            match state.to_ascii_lowercase() {
                'c' => {}
                'l' => status.lagging_voters.push(index),
                'r' => status.role = NodeRole::Recovering,
                'd' => status.agreement = Agreement::Disputed,
                'w' => (status.role, status.leader) = (NodeRole::Follower, None),
                _ => return None,
            }
            Some(status)
        };
        (0..).zip(states.chars()).map(create_voter).collect()
    }

    #[test]
    fn stops_an_archive_only_while_another_is_current() {
        let create_archive = |is_serving, height| {
            let archive =
                ArchiveStatus { is_serving, height: Some(Height(height)), ..Default::default() };
            Some(NodeStatus { archive: Some(archive), ..create_status(0) })
        };
        let can_stop_beside = |other| can_stop_archive(0, &[create_archive(true, 10), other]);
        assert!(can_stop_beside(create_archive(true, 10 - MAX_LAG_BLOCKS)));
        assert!(!can_stop_beside(create_archive(true, 9 - MAX_LAG_BLOCKS)));
        assert!(!can_stop_beside(create_archive(false, 10)));
        assert!(!can_stop_beside(None));
        let mut copying = create_archive(true, 10).unwrap();
        copying.archive.as_mut().unwrap().lacks_recordings = true;
        assert!(!can_stop_beside(Some(copying)));
        assert!(!can_stop_archive(0, &[create_archive(false, 10), None]));
        assert!(can_stop_archive(0, &[create_archive(false, 5), create_archive(true, 10)]));
        assert!(can_stop_archive(0, &[create_archive(true, 10)]));
        let stopping =
            create_archive(true, 10).map(|status| NodeStatus { is_stopping: true, ..status });
        let archives = [stopping.clone(), stopping];
        assert_eq!([0, 1].map(|index| can_stop_archive(index, &archives)), [true, false]);
    }

    #[test]
    fn counts_no_lagging_voter_as_current_although_it_has_the_leaders_height() {
        let list_safety =
            |states| [0, 1, 2, 3, 4].map(|index| can_stop_voter(index, &create_voters(states)));
        assert_eq!(list_safety("ccccc"), [true; 5]);
        assert_eq!(list_safety("ccclc"), [false, false, false, true, false]);
        assert_eq!(list_safety("cccll"), [false; 5]);
    }

    fn decide_stop(index: usize, states: &str, last_states: &str) -> StopDecision {
        let last_stops =
            create_voters(last_states).into_iter().map(|status| Some(status?.is_stopping));
        decide_voter_stop(index, &create_voters(states), &Vec::from_iter(last_stops))
    }

    #[test]
    fn stops_an_isolated_voter_only_if_it_has_seen_the_others_stop() {
        let decisions =
            ["CC--W", "cc--W", "cC--W", "----W"].map(|last| decide_stop(4, "----W", last));
        assert_eq!(decisions, [StopLedger, Wait, Wait, Wait]);
    }

    #[test]
    fn stops_one_needed_voter_at_a_time_unless_all_are_stopping() {
        let cases: [(&str, &[StopDecision]); 14] = [
            ("ccccC", &[Stop]),
            ("c-ccC", &[Wait]),
            ("crccC", &[Wait]),
            ("clccC", &[Wait]),
            ("dcccC", &[Wait]),
            ("cCCcC", &[Stop, Wait, Wait]),
            ("c-ccL", &[Stop]),
            ("c--cL", &[Wait]),
            ("---wW", &[Wait]),
            ("rrrrR", &[Stop]),
            ("CCCCC", &[StopLedger; 5]),
            ("C-CrC", &[StopLedger; 3]),
            ("---WW", &[StopLedger; 2]),
            // The others may have answered too slowly.
            ("----C", &[Wait]),
        ];
        for (states, expected) in cases {
            let stopping = states.char_indices().filter(|(_, state)| state.is_uppercase());
            let decisions = stopping.map(|(index, _)| decide_stop(index, states, states));
            assert_eq!(Vec::from_iter(decisions), expected, "{states}");
        }
    }
}
