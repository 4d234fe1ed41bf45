//! Measures how long each executor has been silent, across elections and slow blocks, and without
//! the time of outages. See `journal/connected-clock.md`.
//!
//! The voters gossip three values, and each keeps the greatest: the connected clock, each lease's
//! *contact*, which is that clock at its executor's last sign of life, and the elapsed height.
//! Safety depends only on the elapsed height.

mod clock;
mod probes;
mod record;
mod renewals;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use clock::ConnectedClock;
use leasehold_protocol::limits::{BLOCK_TIME, MAX_LEASE_TTL_BLOCKS, VOTER_COUNT};
use leasehold_protocol::revoke_budget::{BlockTimes, MAX_BLOCK_TIME, RECENT_BLOCK_COUNT};
use leasehold_protocol::wire::{ProbeKey, decode_value, encode_value};
use leasehold_protocol::{Height, LeaseId, NodeIndex, Time};
use probes::Prober;
pub use record::LIVENESS_RECORD_VERSION;
use record::Recorder;
pub use renewals::{RenewalOutput, RenewalReceiver};
use serde::{Deserialize, Serialize};

use crate::View;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps a message within one small packet. 1,200 leases take a second.
const MAX_GOSSIP_CONTACTS: usize = 128;
const AGE_UNIT_MS: u64 = 100;

// A saturated age must still mean silence.
const _: () =
    assert!(u8::MAX as u64 * AGE_UNIT_MS > MAX_LEASE_TTL_BLOCKS * BLOCK_TIME.as_millis() as u64);

#[derive(Serialize, Deserialize)]
struct Gossip {
    clock_ms: u64,
    heard_mask: u8,
    elapsed_height: Height,
    /// How far each contact is behind the clock, in `AGE_UNIT_MS`. The leases take turns.
    contact_ages: Vec<(LeaseId, u8)>,
}

/// What the driver sends after a tick.
#[derive(Default)]
pub struct LivenessOutput {
    /// For `Consensus::send_gossip`.
    pub gossip: Option<Bytes>,
    /// From the UDP socket at the node's address for clients.
    pub probes: Vec<(SocketAddr, Vec<u8>)>,
    /// Replaces the one on the disk, for `LivenessMonitor::restore_record`. Nothing waits for it.
    pub record: Option<Bytes>,
}

struct Publication {
    height: Height,
    /// The monotonic and the connected clock one TTL after this voter had published the height.
    end_time: Time,
    end_clock: Duration,
}

/// One node's monitor, which its sessions, its block builder and its driver share.
#[derive(Clone)]
pub struct Liveness(Arc<Mutex<LivenessMonitor>>);

impl Liveness {
    pub(crate) fn new(node: NodeIndex) -> Self {
        Self(Arc::new(Mutex::new(LivenessMonitor {
            node,
            clock: ConnectedClock::new(),
            contacts: BTreeMap::new(),
            publications: VecDeque::new(),
            elapsed: VecDeque::new(),
            elapsed_height: Height::ZERO,
            prober: Prober::default(),
            recorder: Recorder::default(),
            next_gossiped_lease: LeaseId(0),
            tick_at: if usize::from(node) < VOTER_COUNT { Time::ZERO } else { Time::MAX },
            falsely_suspected_lease: None,
        })))
    }

    pub fn lock_monitor(&self) -> MutexGuard<'_, LivenessMonitor> {
        self.0.lock().expect("no holder panics")
    }
}

/// The driver must not call it on the sequencer's thread, where a slow block would look like a pause.
pub struct LivenessMonitor {
    node: NodeIndex,
    clock: ConnectedClock,
    contacts: BTreeMap<LeaseId, Duration>,
    /// Ascending. Their TTL has not passed.
    publications: VecDeque<Publication>,
    /// The last ones that have left `publications`.
    elapsed: VecDeque<Publication>,
    elapsed_height: Height,
    prober: Prober,
    recorder: Recorder,
    next_gossiped_lease: LeaseId,
    tick_at: Time,
    falsely_suspected_lease: Option<LeaseId>,
}

impl LivenessMonitor {
    pub fn get_deadline(&self) -> Time {
        self.tick_at
    }

    /// `now` must have been read after `view` was published.
    pub fn handle_timeout(&mut self, now: Time, view: &View) -> LivenessOutput {
        if now < self.tick_at {
            return LivenessOutput::default();
        }
        self.tick_at = now + TICK_INTERVAL;
        self.clock.advance_to(now);
        // No peer hears a voter that is recovering, so it counts toward no quorum.
        if !view.is_recovered {
            return LivenessOutput::default();
        }
        self.update_elapsed_height(now, view);
        self.contacts.retain(|&lease, _| !view.state.has_lease_ended(lease));
        let clock = self.clock.get_reading();
        // Earlier, this would overwrite what the peers know about a silent lease.
        if self.clock.is_settled() {
            for lease in view.state.iterate_leases() {
                self.contacts.entry(lease.info.id).or_insert(clock);
            }
        }
        LivenessOutput {
            gossip: Some(encode_value(&self.create_gossip(now)).into()),
            probes: self.prober.take_due_probes(now, view, (clock, self.clock.pause_count)),
            record: self.take_due_record(now, &view.state),
        }
    }

    fn update_elapsed_height(&mut self, now: Time, view: &View) {
        let (height, clock) = (view.get_height(), self.clock.get_reading());
        let ttl = view.state.get_parameters().get_lease_ttl();
        let (end_time, end_clock) = (now + ttl, clock + ttl);
        if height > self.publications.back().map_or(self.elapsed_height, |last| last.height) {
            self.publications.push_back(Publication { height, end_time, end_clock });
        }
        let has_elapsed =
            |first: &mut Publication| now >= first.end_time && clock >= first.end_clock;
        while let Some(publication) = self.publications.pop_front_if(has_elapsed) {
            self.elapsed_height = self.elapsed_height.max(publication.height);
            self.elapsed.push_back(publication);
        }
        while self.elapsed.len() > RECENT_BLOCK_COUNT
            && self.elapsed[0].end_clock + 2 * MAX_BLOCK_TIME <= clock
        {
            self.elapsed.pop_front();
        }
    }

    fn create_gossip(&mut self, now: Time) -> Gossip {
        let clock_ms = self.clock.get_reading().as_millis() as u64;
        let compute_age = |(&lease, contact): (&LeaseId, &Duration)| {
            let age = clock_ms.saturating_sub(contact.as_millis() as u64).div_ceil(AGE_UNIT_MS);
            (lease, u8::try_from(age).unwrap_or(u8::MAX))
        };
        let mut remaining = self.contacts.range(self.next_gossiped_lease..).map(compute_age);
        let contact_ages = remaining.by_ref().take(MAX_GOSSIP_CONTACTS).collect();
        self.next_gossiped_lease = remaining.next().map_or(LeaseId(0), |(lease, _)| lease);
        let heard_mask = self.clock.compute_heard_mask(now);
        Gossip { clock_ms, heard_mask, elapsed_height: self.elapsed_height, contact_ages }
    }

    /// The peer connection has authenticated `from`. The next gossip replaces one that is dropped.
    pub fn handle_gossip(&mut self, now: Time, from: NodeIndex, data: &[u8]) {
        let Ok(gossip) = decode_value::<Gossip>(data) else { return };
        if usize::from(from.max(self.node)) >= VOTER_COUNT {
            return;
        }
        let is_mutual = gossip.heard_mask >> self.node & 1 == 1;
        self.clock.merge_reading(now, from, Duration::from_millis(gossip.clock_ms), is_mutual);
        self.elapsed_height = self.elapsed_height.max(gossip.elapsed_height);
        for (lease, age) in gossip.contact_ages {
            let contact_ms = gossip.clock_ms.saturating_sub(u64::from(age) * AGE_UNIT_MS);
            self.raise_contact(lease, Duration::from_millis(contact_ms));
        }
    }

    /// Takes anything that arrives on the UDP socket. Returns whether it was a valid echo.
    pub fn handle_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> bool {
        let Some(echo) = self.prober.accept_echo(source, datagram) else { return false };
        if let Some(clock_ms) = echo.clock_ms {
            self.raise_contact(echo.lease, Duration::from_millis(clock_ms));
        }
        true
    }

    pub fn get_clock(&self) -> Duration {
        self.clock.get_reading()
    }

    /// For tests: `lease` counts as silent whatever its contact, which must never cost safety.
    pub fn inject_false_suspicion(&mut self, lease: Option<LeaseId>) {
        self.falsely_suspected_lease = lease;
    }

    pub(crate) fn add_probe_target(&mut self, lease: LeaseId, key: ProbeKey, echo_number: u64) {
        self.prober.add_target(lease, key, echo_number);
    }

    /// A request of the lease's executor has just arrived.
    pub(crate) fn record_contact(&mut self, lease: LeaseId) {
        self.raise_contact(lease, self.clock.get_reading());
    }

    fn raise_contact(&mut self, lease: LeaseId, clock: Duration) {
        let reading = self.clock.get_reading();
        // A lease that a settled voter does not know is new, whatever a peer's old record says.
        let first_contact = if self.clock.is_settled() { reading } else { Duration::ZERO };
        let contact = self.contacts.entry(lease).or_insert(first_contact);
        *contact = clock.min(reading).max(*contact);
    }

    pub(crate) fn is_silent(&self, lease: LeaseId, ttl: Duration) -> bool {
        let is_old = |&contact: &Duration| self.clock.get_reading() - contact >= ttl;
        (self.clock.is_settled() && self.contacts.get(&lease).is_some_and(is_old))
            || self.falsely_suspected_lease == Some(lease)
    }

    /// Returns the greatest height that some voter has had published for one TTL, both on its
    /// monotonic clock and on the connected clock. No commit up to it still holds off a self-fence.
    pub(crate) fn get_elapsed_height(&self) -> Height {
        self.elapsed_height
    }

    /// Returns the greatest height that this voter has had published for `min_age` of the connected clock.
    pub(crate) fn find_published_height(&self, min_age: Duration, ttl: Duration) -> Height {
        let is_recent = |entry: &&Publication| entry.end_clock + min_age > self.get_clock() + ttl;
        let first_recent = self.iterate_publications().find(is_recent);
        first_recent.map_or(Height::MAX, |entry| entry.height - 1)
    }

    /// They are measured on the connected clock, also across elections and restarts.
    pub(crate) fn get_block_times(&self, ttl: Duration) -> BlockTimes {
        let compute_age =
            |entry: &Publication| (self.get_clock() + ttl).saturating_sub(entry.end_clock);
        BlockTimes::from_ages(self.iterate_publications().rev().map(compute_age))
    }

    fn iterate_publications(&self) -> impl DoubleEndedIterator<Item = &Publication> {
        self.elapsed.iter().chain(&self.publications)
    }
}

#[test]
fn gossip_format_is_pinned() {
    leasehold_formats::Format::new("peer-gossip", leasehold_protocol::wire::PEER_VERSION)
        .add_type::<Gossip>("gossip")
        .assert_pinned_since(leasehold_protocol::VersionRange::SUPPORTED.min.into());
}
