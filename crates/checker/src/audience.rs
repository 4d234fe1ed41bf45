//! Compares the copies that a lineage's players and watchers hold with the model (P9).
//!
//! A copy waits until its sequence has committed and every ack up to it has arrived. One pass over
//! the log then computes each state once, however many copies it has.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;

use crate::lineage::Lineage;
use crate::transactions::TickObserver;
use crate::{HeldCopy, Nanos, ObservationKind, PLAYER_COUNT, Tick};

/// A copy that arrives this long after its sequence was seen to commit may remain unchecked.
pub(crate) const MAX_COPY_DELAY: Nanos = 4_000_000_000;

pub fn compute_digest<'a>(values: impl Iterator<Item = Option<&'a [u8]>>) -> u64 {
    let mut hasher = FxHasher::default();
    values.for_each(|value| value.hash(&mut hasher));
    hasher.finish()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyCounts {
    pub checked: u64,
    /// They were rolled back or arrived too late, or lost acks left their state unknown.
    pub unchecked: u64,
}

#[derive(Default)]
pub(crate) struct Audience {
    /// With the time at which each arrived, in that order.
    copies: Vec<(Nanos, HeldCopy)>,
    has_players: bool,
    pub is_broadcast: bool,
    /// The states up to this one were compared.
    checked_sequence: u64,
}

impl Audience {
    pub fn add_copy(&mut self, at: Nanos, copy: HeldCopy) {
        self.has_players |= copy.player.is_some();
        self.copies.push((at, copy));
    }

    /// Checks the copies up to `through`, which has committed. Returns the wrong ones.
    /// `observe` also gets the time of each observation.
    pub fn check_copies(
        &mut self,
        lineage: &Lineage,
        through: u64,
        (tick, counts): (&mut Tick, &mut CopyCounts),
        mut observe: impl FnMut(Nanos, Nanos, ObservationKind),
    ) -> Vec<(Nanos, HeldCopy)> {
        let copy_count = self.copies.len();
        self.copies.retain(|(_, copy)| !lineage.is_rolled_back(copy.delegation, copy.sequence));
        counts.unchecked += (copy_count - self.copies.len()) as u64;
        let (first, digests) = lineage.compute_digests(self.checked_sequence, through, tick);
        let get_digest = |sequence: u64| *digests.get(sequence.checked_sub(first)? as usize)?;
        let schedule = lineage.log.list_scheduled_times(self.checked_sequence, through);
        if self.has_players {
            self.report_deliveries(&schedule, &mut observe);
        }
        if self.is_broadcast {
            let mut observe = |scheduled_at, kind| observe(scheduled_at, scheduled_at, kind);
            for (sequence, digest) in (first..).zip(&digests) {
                let Some(digest) = *digest else { continue };
                report_state(lineage, &schedule, (sequence, digest), &mut observe);
            }
        }
        self.checked_sequence = self.checked_sequence.max(through);
        let is_due = |(_, copy): &mut (Nanos, HeldCopy)| copy.sequence <= through;
        let is_wrong = |(_, copy): &(Nanos, HeldCopy)| {
            let expected = get_digest(copy.sequence);
            counts.checked += u64::from(expected.is_some());
            counts.unchecked += u64::from(expected.is_none());
            expected.is_some_and(|digest| digest != copy.digest)
        };
        self.copies.extract_if(.., is_due).filter(is_wrong).collect()
    }

    /// A player has a transaction from its first copy that includes it, which may be a snapshot.
    fn report_deliveries(
        &self,
        schedule: &[(u64, Nanos)],
        observe: &mut impl FnMut(Nanos, Nanos, ObservationKind),
    ) {
        let mut copies_by_player: [_; PLAYER_COUNT] = std::array::from_fn(|player| {
            let is_own = move |(_, copy): &&(Nanos, HeldCopy)| copy.player == Some(player as u8);
            self.copies.iter().filter(is_own).peekable()
        });
        for &(sequence, scheduled_at) in schedule {
            let arrival_times = copies_by_player.iter_mut().map(|copies| {
                while copies.next_if(|(_, copy)| copy.sequence < sequence).is_some() {}
                copies.peek().map_or(Nanos::MAX, |&&(at, _)| at)
            });
            observe(scheduled_at, arrival_times.fold(0, Nanos::max), ObservationKind::Delivered);
        }
    }

    pub fn count_pending_copies(&self) -> u64 {
        self.copies.len() as u64
    }
}

fn report_state(
    lineage: &Lineage,
    schedule: &[(u64, Nanos)],
    (sequence, digest): (u64, u64),
    observer: TickObserver,
) {
    let index = schedule.binary_search_by_key(&sequence, |&(sequence, _)| sequence);
    let (scheduled_at, is_timed) = index.map_or((0, false), |index| (schedule[index].1, true));
    for delegation in lineage.list_delegations_with(sequence) {
        observer(scheduled_at, ObservationKind::State { delegation, sequence, digest, is_timed });
    }
}
