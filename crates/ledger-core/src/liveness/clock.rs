//! The connected clock: the time in which three recovered voters have been running and connected.

use std::time::Duration;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};

/// A longer time without a peer's gossip is a disconnection, and one without a tick is a pause.
const MAX_GAP: Duration = Duration::from_millis(400);
/// A peer's clock that is further ahead has counted time that this voter missed.
const MAX_STEP: Duration = Duration::from_millis(500);
/// After such a jump or a start, this covers a round of the peers' contacts and one of probes.
const SETTLING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Peer {
    arrival_time: Option<Time>,
    /// Its last gossip said that it hears this voter.
    is_mutual: bool,
}

pub(super) struct ConnectedClock {
    reading: Duration,
    settled_at: Duration,
    update_time: Option<Time>,
    peers: [Peer; VOTER_COUNT],
    pub pause_count: u8,
}

impl ConnectedClock {
    pub fn new() -> Self {
        Self {
            reading: Duration::ZERO,
            settled_at: SETTLING_TIME,
            update_time: None,
            peers: Default::default(),
            pause_count: 0,
        }
    }

    pub fn restore(reading: Duration, settled_at: Duration) -> Self {
        Self { reading, settled_at, ..Self::new() }
    }

    pub fn get_settled_at(&self) -> Duration {
        self.settled_at
    }

    pub fn get_reading(&self) -> Duration {
        self.reading
    }

    /// Whether this voter has had the time to learn the contacts up to the reading.
    pub fn is_settled(&self) -> bool {
        self.reading >= self.settled_at
    }

    /// Has a bit for each peer whose gossip is arriving.
    pub fn compute_heard_mask(&self, now: Time) -> u8 {
        let is_heard = |peer: &Peer| peer.arrival_time.is_some_and(|time| now - time < MAX_GAP);
        self.peers.iter().rev().fold(0, |mask, peer| mask << 1 | u8::from(is_heard(peer)))
    }

    /// Counts the peers with which gossip flows both ways. A voter that only hears would count an outage.
    pub fn count_connected_peers(&self, now: Time) -> usize {
        let mask = self.compute_heard_mask(now);
        (0..VOTER_COUNT).filter(|&node| mask >> node & 1 == 1 && self.peers[node].is_mutual).count()
    }

    /// Threads read `now` before they take their turn, so it may precede that of the last call.
    pub fn advance_to(&mut self, now: Time) {
        let last_time = self.update_time.unwrap_or(now);
        self.update_time = Some(now.max(last_time));
        if now - last_time >= MAX_GAP {
            self.pause_count = self.pause_count.wrapping_add(1);
        } else if self.count_connected_peers(now) >= VOTER_COUNT / 2 {
            self.reading = self.reading.saturating_add(now - last_time);
        }
    }

    /// `peer` is a voter.
    pub fn merge_reading(
        &mut self,
        now: Time,
        peer: NodeIndex,
        reading: Duration,
        is_mutual: bool,
    ) {
        // Otherwise the time since the last update would count twice.
        self.advance_to(now);
        self.peers[usize::from(peer)] = Peer { arrival_time: Some(now), is_mutual };
        if reading.saturating_sub(self.reading) > MAX_STEP {
            self.settled_at = reading.saturating_add(SETTLING_TIME);
        }
        self.reading = self.reading.max(reading);
    }
}
