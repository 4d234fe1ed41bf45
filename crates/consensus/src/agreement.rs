//! Finds the digest that three voters have computed for an entry, and repairs a node with another.
//!
//! Every node reports the last entry that its application has executed to the leader, which counts
//! the reports and announces a match. The voters sync the matched digest and report that, and the
//! leader then announces the agreement. All are facts about a log position, so they stay true
//! whoever leads. See `journal/agreement.md`.

use std::time::Duration;

use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::{NodeIndex, Time};

use crate::digest_records::DigestRecords;
use crate::local::{LocalNode, QUORUM, is_voter};
use crate::peers::Peers;
use crate::{AgreedDigest, Body, Config, Event, Execution, LogPosition};

/// The time from a failed fetch of a snapshot until the next voter is asked.
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(400);
/// Bounds the load on its peers of a node that diverges again after each repair.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(5);
/// A leader hands over after a dispute of this length, because another may reach a third voter.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(1);
/// A former leader reports its dispute for this long, unless it learns of an agreement. So one node
/// at least reports it while the leadership rotates.
const DISPUTE_REPORT_DURATION: Duration = Duration::from_secs(10);

/// Two elections among the other voters fit in this time.
const DIVERGED_CAMPAIGN_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Agreement {
    /// `None` until the application has handled an entry since its state was loaded.
    execution: Option<Execution>,
    /// The last digest that three voters have computed, and the last that three have synced.
    matched: Option<AgreedDigest>,
    agreed: Option<AgreedDigest>,
    records: DigestRecords,
    /// When this leader's dispute began.
    dispute_time: Option<Time>,
    disputed_until: Time,
    /// The voter to which this node last handed over during a dispute.
    last_successor: Option<NodeIndex>,
    /// The last `Event::Disputed`.
    is_disputed: bool,
    is_diverged: bool,
    /// When this node last had a leader or a correct state.
    leaderless_since: Time,
    next_fetch_time: Time,
    fetch_count: usize,
}

impl Agreement {
    pub(crate) fn new(recorded_digests: &[AgreedDigest]) -> Self {
        Self { records: DigestRecords::new(recorded_digests), ..Self::default() }
    }

    pub(crate) fn is_diverged(&self) -> bool {
        self.is_diverged
    }

    /// A divergent voter campaigns last. Its log may be the only one that restarted voters accept,
    /// and they serve the snapshot for its repair only after a leader has sent them that log.
    pub(crate) fn permits_campaign(&self, local: &LocalNode) -> bool {
        !self.is_diverged || local.now - self.leaderless_since >= DIVERGED_CAMPAIGN_DELAY
    }

    fn get_agreed_position(&self) -> LogPosition {
        self.agreed.map(|agreed| agreed.position).unwrap_or_default()
    }

    fn get_matched_position(&self) -> LogPosition {
        self.matched.map(|matched| matched.position).unwrap_or_default()
    }

    /// Starts to sync the matched digest if this voter has computed it too.
    pub(crate) fn request_record(&mut self, local: &mut LocalNode) {
        if let Some(matched @ AgreedDigest { position, digest }) = self.matched
            && is_voter(local.config.node)
            && self.execution == Some(Execution { position, digest: Some(digest) })
        {
            self.records.request_record(local, matched);
        }
    }

    pub(crate) fn complete_record(&mut self, local: &mut LocalNode, peers: &Peers) {
        self.records.complete_write();
        self.send_report(local);
        self.count_reports(local, peers);
    }

    pub(crate) fn record_execution(
        &mut self,
        local: &mut LocalNode,
        peers: &Peers,
        execution: Execution,
    ) {
        self.execution = Some(execution);
        self.send_report(local);
        self.count_reports(local, peers);
    }

    fn send_report(&self, local: &mut LocalNode) {
        if let Some(execution) = self.execution
            && let Some(leader) = local.get_leader().filter(|_| !local.is_leader())
        {
            let (recorded, agreed) = (self.records.synced, self.get_agreed_position());
            local.send(leader, Body::Executed { execution, recorded, agreed });
        }
    }

    /// `known_position` is that of the last agreed digest that `from` has received.
    pub(crate) fn handle_report(
        &mut self,
        local: &mut LocalNode,
        peers: &mut Peers,
        from: NodeIndex,
        execution: Execution,
        recorded: Option<AgreedDigest>,
        known_position: LogPosition,
    ) {
        peers.record_execution(from, execution, recorded);
        // The sender may have missed an announcement.
        if let Some(agreed) = self.agreed.filter(|agreed| agreed.position >= execution.position) {
            if known_position < agreed.position {
                local.send(from, Body::Agreed(agreed));
            }
        } else if let Some(matched) = self.matched.filter(|it| it.position >= execution.position)
            && recorded != Some(matched)
            && is_voter(from)
        {
            local.send(from, Body::Matched(matched));
        }
        self.count_reports(local, peers);
    }

    /// Returns the voters' digests of entries after the matched one.
    fn list_reports(&self, local: &LocalNode, peers: &Peers) -> Vec<AgreedDigest> {
        let voters = peers.peers.iter().filter(|(node, _)| is_voter(**node));
        (voters.filter_map(|(_, peer)| peer.execution).chain(self.execution))
            .filter(|it| local.is_leader() && it.position > self.get_matched_position())
            .filter_map(|it| Some(AgreedDigest { position: it.position, digest: it.digest? }))
            .collect()
    }

    fn count_reports(&mut self, local: &mut LocalNode, peers: &Peers) {
        if let Some(matched) = find_majority(&self.list_reports(local, peers)) {
            local.send_to_voters(&Body::Matched(matched));
            self.handle_matched(local, matched);
        }
        let voters = peers.peers.iter().filter(|(node, _)| is_voter(**node));
        let records: Vec<_> =
            (voters.filter_map(|(_, peer)| peer.recorded).chain(self.records.synced))
                .filter(|it| local.is_leader() && it.position > self.get_agreed_position())
                .collect();
        if let Some(agreed) = find_majority(&records) {
            peers.peers.keys().for_each(|&node| local.send(node, Body::Agreed(agreed)));
            self.handle_agreed(local, agreed);
        }
    }

    pub(crate) fn handle_matched(&mut self, local: &mut LocalNode, matched: AgreedDigest) {
        if matched.position > self.get_matched_position() {
            self.matched = Some(matched);
            (self.dispute_time, self.disputed_until) = (None, Time::ZERO);
            local.deliver(Event::Matched(matched));
        }
    }

    pub(crate) fn handle_agreed(&mut self, local: &mut LocalNode, agreed: AgreedDigest) {
        self.handle_matched(local, agreed);
        if agreed.position > self.get_agreed_position() {
            self.agreed = Some(agreed);
            local.deliver(Event::Agreed(agreed));
        }
    }

    /// Repeats a report that has had no answer, and announces the start and the end of a dispute.
    pub(crate) fn tick_agreement(&mut self, local: &mut LocalNode, peers: &mut Peers) {
        if !self.is_diverged || local.get_leader().is_some() {
            self.leaderless_since = local.now;
        }
        if self.is_diverged && local.is_leader() {
            peers.start_transfer(local, None);
        }
        if self.execution.is_some_and(|it| it.position > self.get_agreed_position()) {
            self.send_report(local);
        }
        let reports = self.list_reports(local, peers);
        let count_at = |position| reports.iter().filter(|it| it.position == position).count();
        let report_count =
            reports.iter().map(|report| count_at(report.position)).max().unwrap_or(0);
        if report_count < QUORUM {
            self.dispute_time = None;
        } else {
            self.disputed_until = local.now + DISPUTE_REPORT_DURATION;
            let duration = local.now - *self.dispute_time.get_or_insert(local.now);
            if duration >= DISPUTE_TIMEOUT && report_count < VOTER_COUNT {
                self.rotate_leadership(local, peers);
            }
        }
        let is_disputed = local.now < self.disputed_until;
        if std::mem::replace(&mut self.is_disputed, is_disputed) != is_disputed {
            local.deliver(Event::Disputed(is_disputed));
        }
    }

    /// Hands over to the current voters in turn. With a fixed choice, two leaders could hand over
    /// only to each other.
    fn rotate_leadership(&mut self, local: &mut LocalNode, peers: &mut Peers) {
        let successor =
            peers.start_transfer_after(local, self.last_successor.unwrap_or(local.config.node));
        self.last_successor = successor.or(self.last_successor);
    }

    pub(crate) fn record_divergence(&mut self, local: &mut LocalNode) {
        self.is_diverged = true;
        self.execution = self.execution.map(|it| Execution { digest: None, ..it });
        self.send_report(local);
    }

    /// Returns the voter from which a divergent node now fetches the agreed state. They take
    /// turns, because a repair must not depend on a leader: this node may be needed to elect one.
    pub(crate) fn poll_repair_source(&mut self, local: &LocalNode) -> Option<NodeIndex> {
        if !self.is_diverged || local.now < self.next_fetch_time {
            return None;
        }
        // An invalid state ends the process, so the next one begins with a random voter.
        let Config { avoids_leader_snapshot, process_id, node, .. } = local.config;
        let offset = if avoids_leader_snapshot { process_id } else { node.into() };
        Some(self.choose_state_source(local, offset))
    }

    /// Returns the other voters in turn, starting from `offset`.
    pub(crate) fn choose_state_source(&mut self, local: &LocalNode, offset: u64) -> NodeIndex {
        self.fetch_count += 1;
        let voters: Vec<_> = local.list_other_voters().collect();
        voters[(offset as usize).wrapping_add(self.fetch_count) % voters.len()]
    }

    pub(crate) fn record_failed_fetch(&mut self, local: &LocalNode) {
        self.next_fetch_time = local.now + FETCH_RETRY_DELAY;
    }

    pub(crate) fn record_restore(&mut self, local: &LocalNode) {
        self.execution = None;
        if std::mem::take(&mut self.is_diverged) {
            self.next_fetch_time = local.now + MIN_REPAIR_INTERVAL;
        }
    }
}

/// `digests` has at most one item of each voter.
fn find_majority(digests: &[AgreedDigest]) -> Option<AgreedDigest> {
    let count_equal = |digest| digests.iter().filter(|other| **other == digest).count();
    digests.iter().copied().find(|digest| count_equal(*digest) >= QUORUM)
}
