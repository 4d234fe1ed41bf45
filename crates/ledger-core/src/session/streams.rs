//! The watches and the lease feed of one connection. Each is a cursor into the retained blocks.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use leasehold_protocol::limits::MAX_KEY_BYTES;
use leasehold_protocol::wire::{LedgerResponse, RequestId};
use leasehold_protocol::{
    Error, Height, LeaseEvent, LeaseId, SIGNATURE_BYTES, SignaturePurpose, WatchFilter, check_limit,
};

use super::refuse_overload;
use super::sent_owners::SentOwners;
use super::transfers::Transfers;
use super::watch::Watch;
use crate::{Command, ConnectionId, View};

const MAX_WATCHES: usize = 1024;

struct Feed {
    id: RequestId,
    lease: LeaseId,
    next_height: Height,
    /// Remains until this node has the block that tells it the lease's key.
    unverified_proof: Option<Bytes>,
    transfers: Transfers,
    sent_owners: SentOwners,
}

pub(super) struct Streams {
    connection: ConnectionId,
    nonce: [u8; 16],
    /// By the next height to deliver, so the watch that is furthest behind goes first.
    watches: BTreeMap<(Height, RequestId), Watch>,
    feed: Option<Feed>,
}

impl Streams {
    pub fn new(connection: ConnectionId, nonce: [u8; 16]) -> Self {
        Self { connection, nonce, watches: BTreeMap::new(), feed: None }
    }

    pub fn get_lease(&self) -> Option<LeaseId> {
        self.feed.as_ref().filter(|feed| feed.unverified_proof.is_none()).map(|feed| feed.lease)
    }

    /// Returns `None` until the connection has proved a lease.
    pub fn get_transfers(&mut self) -> Option<(LeaseId, &mut Transfers)> {
        let feed = self.feed.as_mut().filter(|feed| feed.unverified_proof.is_none())?;
        Some((feed.lease, &mut feed.transfers))
    }

    pub fn needs_view(&self) -> bool {
        self.feed.is_some() || !self.watches.is_empty()
    }

    pub fn add_watch(
        &mut self,
        id: RequestId,
        watch: Watch,
        after_height: Height,
    ) -> Result<(), Error> {
        if let WatchFilter::Prefix(prefix) = &watch.filter {
            check_limit("the prefix's size in bytes", prefix.len(), MAX_KEY_BYTES)?;
        }
        if self.watches.len() >= MAX_WATCHES {
            return Err(refuse_overload("watches", MAX_WATCHES));
        }
        self.watches.insert((after_height.saturating_add(1), id), watch);
        Ok(())
    }

    /// Replaces the connection's feed, if it has one.
    pub fn follow_lease(
        &mut self,
        view: &View,
        id: RequestId,
        lease: LeaseId,
        after_height: Height,
        proof: Bytes,
        commands: &mut VecDeque<Command>,
    ) -> Result<(), Error> {
        check_limit("the proof's size in bytes", proof.len(), SIGNATURE_BYTES)?;
        self.detach_lease(commands);
        let next_height = after_height.saturating_add(1);
        self.feed = Some(Feed {
            id,
            lease,
            next_height,
            unverified_proof: Some(proof),
            transfers: Transfers::default(),
            sent_owners: SentOwners::default(),
        });
        self.authenticate_feed(view).inspect_err(|_| self.feed = None)
    }

    pub fn cancel(&mut self, id: RequestId, commands: &mut VecDeque<Command>) {
        self.watches.retain(|(_, watch_id), _| *watch_id != id);
        if self.feed.as_ref().is_some_and(|feed| feed.id == id) {
            self.detach_lease(commands);
        }
    }

    pub fn detach_lease(&mut self, commands: &mut VecDeque<Command>) {
        let connection = self.connection;
        commands.extend(self.get_lease().map(|lease| Command::Detach { connection, lease }));
        self.feed = None;
    }

    /// Verifies the feed's proof, unless this node is too far behind to know the lease.
    pub fn authenticate_feed(&mut self, view: &View) -> Result<(), Error> {
        let Some(feed) = &mut self.feed else { return Ok(()) };
        let Some(proof) = &feed.unverified_proof else { return Ok(()) };
        // The feed of a lease that has ended still says which of its commits took effect.
        let retained_states = view.blocks.iter().rev().map(|block| block.effects.get_state());
        let mut states = std::iter::once(&view.state).chain(retained_states);
        match states.find_map(|state| state.find_lease(feed.lease)) {
            Some(lease) => {
                let digest = SignaturePurpose::Connection.compute_digest(&self.nonce);
                lease.key.verify_digest(&digest, proof)?;
                feed.unverified_proof = None;
                Ok(())
            }
            None if view.state.has_lease_ended(feed.lease) => Err(Error::LeaseEnded(feed.lease)),
            None if view.get_height() < feed.next_height => Ok(()),
            None => Err(Error::NotFound(format!("lease {}", feed.lease))),
        }
    }

    pub fn poll_feed(&mut self, view: &View) -> Option<LedgerResponse> {
        let id = self.feed.as_ref()?.id;
        self.read_feed_block(view).unwrap_or_else(|error| {
            self.feed = None;
            Some(LedgerResponse::Refused { id, error })
        })
    }

    fn read_feed_block(&mut self, view: &View) -> Result<Option<LedgerResponse>, Error> {
        self.authenticate_feed(view)?;
        let Some(feed) = self.feed.as_mut().filter(|feed| feed.unverified_proof.is_none()) else {
            return Ok(None);
        };
        let (id, lease) = (feed.id, feed.lease);
        let to_error =
            |gap| if view.state.has_lease_ended(lease) { Error::LeaseEnded(lease) } else { gap };
        let Some(record) = view.find_block(feed.next_height).map_err(to_error)? else {
            return Ok(None);
        };
        let mut block = record.effects.to_feed_block(lease);
        feed.sent_owners.remove_repeated_keys(&mut block.events);
        feed.next_height += 1;
        if block.events.last() == Some(&LeaseEvent::LeaseExpired) {
            self.feed = None;
        } else if record.effects.get_state().has_lease_ended(lease) {
            return Err(Error::LeaseEnded(lease));
        }
        Ok(Some(LedgerResponse::FeedBlock { id, block, leader: view.leader }))
    }

    pub fn poll_watches(&mut self, view: &View) -> Option<LedgerResponse> {
        let entry = self.watches.first_entry()?;
        let (height, id) = *entry.key();
        let record = view.find_watch_block(height).transpose()?;
        let mut watch = entry.remove();
        Some(match record.and_then(|record| watch.encode_part(view, &record.effects)) {
            Ok((part, is_last)) => {
                self.watches.insert((height + u64::from(is_last), id), watch);
                LedgerResponse::WatchPart { id, part }
            }
            Err(error) => LedgerResponse::Refused { id, error },
        })
    }
}
