//! Measures how long each member of a group lacks its standby.

use std::collections::BTreeMap;

use leasehold_api::UnprotectedPeriod;

use super::activity::MAX_LISTED_DELEGATIONS;

/// A new group attaches its standby sooner.
const MIN_UNPROTECTED_MS: u64 = 3000;

/// Consecutive blocks in which a group has members and no standby.
pub(super) struct OpenPeriod {
    period: UnprotectedPeriod,
    /// By number, the seal time of each current member's first block in this period.
    start_times: BTreeMap<u64, u64>,
    latest_unix_ms: u64,
    /// Among the reported delegations that have left the group.
    min_ended_duration_ms: u64,
}

impl OpenPeriod {
    pub fn new(group: u64, height: u64, sealed_unix_ms: u64) -> Self {
        Self {
            period: UnprotectedPeriod {
                group,
                height,
                sealed_unix_ms,
                duration_ms: 0,
                min_duration_ms: 0,
                has_ended: false,
                delegation_count: 0,
                delegations: Vec::new(),
            },
            start_times: BTreeMap::new(),
            latest_unix_ms: sealed_unix_ms,
            min_ended_duration_ms: u64::MAX,
        }
    }

    /// `members` have no standby after this block. Without any, the period has ended.
    pub fn append_block(&mut self, sealed_unix_ms: u64, members: impl Iterator<Item = u64>) {
        let now = sealed_unix_ms.max(self.latest_unix_ms);
        let find_start = |number| (number, self.start_times.get(&number).copied().unwrap_or(now));
        let current: BTreeMap<_, _> = members.map(find_start).collect();
        let period = &mut self.period;
        period.min_duration_ms = self.min_ended_duration_ms;
        for (&number, &start) in &self.start_times {
            let duration_ms = now - start;
            if duration_ms <= MIN_UNPROTECTED_MS {
                continue;
            }
            if self.latest_unix_ms - start <= MIN_UNPROTECTED_MS {
                period.delegation_count += 1;
                let has_room = period.delegations.len() < MAX_LISTED_DELEGATIONS;
                period.delegations.extend(has_room.then_some(number));
            }
            period.duration_ms = period.duration_ms.max(duration_ms);
            period.min_duration_ms = period.min_duration_ms.min(duration_ms);
            if !current.contains_key(&number) {
                self.min_ended_duration_ms = self.min_ended_duration_ms.min(duration_ms);
            }
        }
        period.has_ended = current.is_empty();
        (self.start_times, self.latest_unix_ms) = (current, now);
    }

    /// Returns `None` until a member has lacked its standby for `MIN_UNPROTECTED_MS`.
    pub fn get_report(&self) -> Option<&UnprotectedPeriod> {
        Some(&self.period).filter(|period| period.delegation_count > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_each_member_by_its_own_time_without_a_standby() {
        // The seconds in which each delegation is a member.
        let lifetimes = [(1, 0..20), (2, 15..28), (3, 24..28), (4, 26..28), (5, 3..5)];
        let mut open = OpenPeriod::new(1, 1, 0);
        for second in 0..=28 {
            let members = lifetimes.iter().filter(|(_, seconds)| seconds.contains(&second));
            open.append_block(1000 * second, members.map(|&(number, _)| number));
            assert_eq!(open.get_report().is_some(), second > 3);
        }
        let period = open.get_report().unwrap();
        assert_eq!((period.delegation_count, &period.delegations[..]), (3, &[1, 2, 3][..]));
        assert_eq!((period.min_duration_ms, period.duration_ms), (4000, 20_000));
        assert!(period.has_ended);
    }
}
