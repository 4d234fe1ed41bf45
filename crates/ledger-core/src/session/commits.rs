//! An executor's commits, which arrive whole or in parts.

use bytes::Bytes;
use leasehold_protocol::wire::{LedgerResponse, RequestId, UploadPart};
use leasehold_protocol::{Error, SignedTransaction};

use super::{Session, find_payload};
use crate::{Command, Requester, View};

fn is_follower(view: &View) -> bool {
    view.leader.is_some_and(|leader| leader != view.node)
}

impl Session {
    pub(super) fn receive_commit(
        &mut self,
        view: &View,
        id: RequestId,
        encoding: Bytes,
        is_renewal: bool,
    ) -> Result<(), Error> {
        let result =
            self.submit_commit(view, id, SignedTransaction::decode(encoding), (is_renewal, false));
        self.confirm_transfer(LedgerResponse::Received { id }, is_follower(view) && !is_renewal);
        result
    }

    pub(super) fn receive_part(
        &mut self,
        view: &View,
        id: RequestId,
        part: &UploadPart,
        is_renewal: bool,
        needs_copies: bool,
    ) -> Result<(), Error> {
        let (connection, header, end_offset) =
            (self.connection, part.header, part.get_end_offset());
        let stored = self.streams.authenticate_feed(view).and_then(|()| {
            let message = "only a connection that follows a lease can upload";
            let lease =
                self.streams.get_lease().ok_or_else(|| Error::Unauthorized(message.to_owned()))?;
            Ok((lease, view.uploads.add_part(lease, part)?))
        });
        // A refusal is repeated after the next block, and a gap at once.
        let (mut offset, mut result) = (end_offset, Ok(()));
        match stored {
            Err(error) => result = Err(error),
            Ok((_, received_offset)) if received_offset < end_offset => offset = received_offset,
            Ok((lease, received_offset)) => {
                let range = part.offset..end_offset;
                self.commands.push_back(Command::Upload {
                    connection,
                    lease,
                    header,
                    range,
                    needs_copies,
                });
                // Bytes that only a follower has must still pass the executor's flow control.
                if !is_follower(view) {
                    offset = received_offset;
                }
                if part.is_last() {
                    let decoded = view.uploads.decode_upload(lease, &header);
                    result = self.submit_commit(view, id, decoded, (is_renewal, true));
                }
            }
        }
        let response = LedgerResponse::Uploaded { id, offset, has_gap: offset < end_offset };
        self.confirm_transfer(response, is_follower(view));
        result
    }

    /// Leaves the confirmation of what `is_forwarded` to the leader. To confirm it here would let the
    /// executor fill this node's queue to the leader. Confirmations keep the order of their requests.
    fn confirm_transfer(&mut self, response: LedgerResponse, is_forwarded: bool) {
        if self.is_executor() && (is_forwarded || self.pending_confirmation_count > 0) {
            self.pending_confirmation_count += 1;
            self.commands.push_back(Command::Confirm { connection: self.connection, response });
        } else {
            self.responses.push_back(response);
        }
    }

    fn submit_commit(
        &mut self,
        view: &View,
        id: RequestId,
        decoded: Result<SignedTransaction, Error>,
        (is_renewal, is_uploaded): (bool, bool),
    ) -> Result<(), Error> {
        if view.leader.is_none() || !view.is_recovered {
            return Err(Error::NotLeader { leader: view.leader });
        }
        let transaction = decoded?;
        if view.state.find_receipt(&transaction.id).is_some() {
            return Ok(());
        }
        let Some(lease) = transaction.transaction.body.get_signing_lease() else {
            return Err(Error::Invalid("the transaction is not one of a lease".to_owned()));
        };
        let principal = view.state.check_transaction(&transaction)?;
        self.streams.authenticate_feed(view)?;
        if !is_renewal && self.streams.get_lease() != Some(lease) {
            let message = format!("this connection does not follow lease {lease}");
            return Err(Error::Unauthorized(message));
        }
        transaction.verify_signature()?;
        let requester = Requester { connection: self.connection, request: id };
        let payload = find_payload(&transaction);
        let command = Command::Commit { requester, lease, transaction, is_renewal, is_uploaded };
        self.push_command(requester, principal, payload, command);
        Ok(())
    }
}
