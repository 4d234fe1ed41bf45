//! Passes the executors' uploads on: to the leader, and as copies to the other voters.
//!
//! A copy lets a slow upload continue after an election or on another route.

use std::collections::VecDeque;

use leasehold_consensus::ForwardMode;
use leasehold_protocol::limits::VOTER_COUNT;
use leasehold_protocol::wire::UploadHeader;
use leasehold_protocol::{Error, LeaseId, NodeIndex, SignedTransaction, Time};

use crate::peer_message::{Message, NO_LEASE, encode_message, find_other_leader};
use crate::upload_sender::{CommitRequest, PartTag, Transfer, TransferAnswer, UploadSender};
use crate::upload_store::is_obsolete;
use crate::{Command, Output, Requester, View};

#[derive(Default)]
pub(crate) struct UploadRoutes {
    /// The receiver of `to_leader`, if another node leads.
    leader: Option<NodeIndex>,
    to_leader: UploadSender,
    /// By receiver.
    copies: [UploadSender; VOTER_COUNT],
}

impl UploadRoutes {
    /// Returns whether the command needs nothing else from this node.
    pub fn handle_command(
        &mut self,
        now: Time,
        view: &View,
        command: &Command,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        match *command {
            Command::Upload { connection, lease, header, ref range, needs_copies } => {
                let is_copied =
                    |node| needs_copies && node != view.node && Some(node) != self.leader;
                let copies = (0..).zip(&mut self.copies).filter(|(node, _)| is_copied(*node));
                let forwarded = self.leader.map(|_| &mut self.to_leader);
                for sender in copies.map(|(_, sender)| sender).chain(forwarded) {
                    sender.push_upload((connection, lease), header, range.clone(), None);
                }
            }
            // A whole renewal must not wait behind an upload.
            Command::Commit { requester, lease, ref transaction, is_renewal, is_uploaded }
                if self.leader.is_some() && (is_uploaded || !is_renewal) =>
            {
                let (Requester { connection, request }, header) =
                    (requester, UploadHeader::from(transaction));
                let range = if is_uploaded { header.byte_count } else { 0 }..header.byte_count;
                let commit = (CommitRequest { request, is_renewal }, transaction.encoding.clone());
                self.to_leader.push_upload((connection, lease), header, range, Some(commit));
            }
            Command::Confirm { connection, ref response } if self.leader.is_some() => {
                self.to_leader.push_confirmation(connection, response.clone(), outputs);
            }
            Command::Confirm { connection, ref response } => {
                outputs.push_back(Output::Respond { connection, response: response.clone() });
            }
            Command::LimitSegments => self.to_leader.start_small_packets(now),
            Command::Detach { connection, .. } => {
                self.to_leader.remove_connection(connection);
                return false;
            }
            _ => return false,
        }
        self.send_transfers(now, view, outputs);
        // A leader counts an upload as a sign of life.
        !matches!(command, Command::Upload { .. })
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let senders = self.copies.iter().chain(self.leader.map(|_| &self.to_leader));
        let deadlines = senders.filter_map(UploadSender::get_deadline);
        // Without a leader, no probe is due.
        deadlines.chain(self.to_leader.get_discard_deadline()).min()
    }

    /// Sends the probes that are due, and the parts that the windows allow.
    pub fn send_transfers(&mut self, now: Time, view: &View, outputs: &mut VecDeque<Output>) {
        for sender in self.copies.iter_mut().chain([&mut self.to_leader]) {
            sender.discard_expired(now);
        }
        let copies = (0..).zip(&mut self.copies).map(|(to, sender)| (to, sender, true));
        for (to, sender, is_copy) in
            copies.chain(self.leader.map(|to| (to, &mut self.to_leader, false)))
        {
            while let Some(transfer) = sender.poll_transfer(now, &view.uploads, outputs) {
                let mode = match sender.needs_small_packets(now) {
                    true => ForwardMode::SmallPackets,
                    false => ForwardMode::Ordered,
                };
                let data = Message::Transfer { is_copy, transfer }.encode(NO_LEASE);
                outputs.push_back(Output::Forward { to, data, mode });
            }
        }
    }

    /// Returns `None` if the sender of a `Message::Uploaded` is no longer a receiver.
    pub fn find_sender(&mut self, from: NodeIndex, is_copy: bool) -> Option<&mut UploadSender> {
        match is_copy {
            true => self.copies.get_mut(usize::from(from)),
            false => (self.leader == Some(from)).then_some(&mut self.to_leader),
        }
    }

    /// Follows each change of the view's leader or state.
    pub fn update_view(&mut self, view: &View, outputs: &mut VecDeque<Output>) {
        let leader = find_other_leader(view);
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.to_leader.reset_receiver();
        }
        match view.leader {
            None => self.to_leader.release_confirmations(outputs),
            // The executors send their commits to a new leader again.
            Some(_) if leader.is_none() => self.to_leader.remove_uploads(outputs, |_, _| true),
            Some(_) => {}
        }
        view.uploads.remove_obsolete(&view.state);
        for sender in &mut self.copies {
            sender.remove_uploads(outputs, |lease, header| is_obsolete(&view.state, lease, header));
        }
        // An expired commit stays, because its confirmation would hide a stall from its executor.
        self.to_leader.remove_uploads(outputs, |lease, _| view.state.has_lease_ended(lease));
    }
}

type CompletedUpload = (LeaseId, CommitRequest, Result<SignedTransaction, Error>);

/// Stores the part of a `Message::Transfer`, and answers it. Returns the commit that it completes.
pub(crate) fn receive_transfer(
    view: &View,
    (from, is_copy): (NodeIndex, bool),
    Transfer { sequence, content }: Transfer,
    outputs: &mut VecDeque<Output>,
) -> Result<Option<CompletedUpload>, Error> {
    let (mut offset, mut tag, mut completed) = (0, None, None);
    if let Some((lease, part, commit)) = content {
        tag = Some(PartTag::new(part.header.id, commit.is_some()));
        let is_whole = commit.is_some() && part.offset == 0;
        offset =
            if is_whole { part.header.byte_count } else { view.uploads.add_part(lease, &part)? };
        completed = commit.filter(|_| offset == part.header.byte_count).map(|commit| {
            let transaction = match is_whole {
                true => SignedTransaction::decode(part.bytes),
                false => view.uploads.decode_upload(lease, &part.header),
            };
            (lease, commit, transaction)
        });
    }
    outputs.push_back(encode_message(
        from,
        NO_LEASE,
        Message::Uploaded { is_copy, answer: TransferAnswer { sequence, tag, offset } },
    ));
    Ok(completed)
}
