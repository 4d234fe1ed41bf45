//! Draws a schedule of faults that stays within the fault model.

use rand::Rng;
use rand::seq::SliceRandom;
use serde::Deserialize;

use super::{Action, Scenario, ScenarioEvent, Target};
use crate::sampling::{Purpose, create_generator};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    /// From the end of one fault to the start of the next on the same kind of node.
    pub gap_s: [f64; 2],
    pub duration_s: [f64; 2],
}

const ACTIONS: [Action; 9] = [
    Action::Kill,
    Action::Pause,
    Action::Partition,
    Action::PartitionClients,
    Action::PartitionInbound,
    Action::PartitionOutbound,
    Action::Drain,
    Action::Wipe,
    Action::Restore,
];

impl RandomFaults {
    /// Returns one sequence for the ledger and one for the executors, which overlap each other.
    pub(super) fn draw_sequences(&self, scenario: &Scenario) -> [Vec<ScenarioEvent>; 2] {
        let mut generator = create_generator(scenario.seed, Purpose::RandomFaults, 0);
        let ledger = [Target::LedgerLeader, Target::LedgerFollower, Target::LedgerAll];
        let executors = [Target::ExecutorBusiest, Target::ExecutorRandom];
        [&ledger[..], &executors]
            .map(|targets| self.draw_sequence(scenario, targets, &mut generator))
    }

    /// Uses every combination of action and target once before it repeats any.
    fn draw_sequence(
        &self,
        scenario: &Scenario,
        targets: &[Target],
        generator: &mut impl Rng,
    ) -> Vec<ScenarioEvent> {
        let is_allowed = |&(action, target): &(Action, Target)| {
            !action.loses_disk() || matches!(target, Target::LedgerLeader | Target::LedgerFollower)
        };
        let (mut events, mut combinations, mut at_s) = (Vec::new(), Vec::new(), 0.0);
        loop {
            let Some((action, target)) = combinations.pop() else {
                let all = targets.iter().flat_map(|&target| ACTIONS.map(|action| (action, target)));
                combinations.extend(all.filter(is_allowed));
                combinations.shuffle(generator);
                continue;
            };
            at_s += generator.random_range(self.gap_s[0]..=self.gap_s[1]);
            let duration_s = generator.random_range(self.duration_s[0]..=self.duration_s[1]);
            if at_s + duration_s > scenario.duration_s {
                return events;
            }
            let max_count = match target {
                Target::LedgerLeader | Target::LedgerAll => 1,
                Target::LedgerFollower => 2,
                _ => (scenario.cluster.executor_count as u32 / 2).max(1),
            };
            let count = generator.random_range(1..=max_count);
            events.push(ScenarioEvent { at_s, action, target: Some(target), count, duration_s });
            at_s += duration_s;
        }
    }
}
