//! A scripted client of the fixture's engine.

use std::time::Duration;

use bytes::Bytes;
use leasehold_executor::engine::ConnectionId;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

use crate::fixture::{CHAIN_ID, Fixture, get_owner_key, seal_block};

pub type Response = ExecutorResponse<'static>;

/// A connection whose channel 0 holds a writer slot.
pub struct Writer {
    pub connection: ConnectionId,
    pub count: u64,
}

pub fn sign_token(key: &SigningKey, access: Access, valid_until_height: Height) -> Bytes {
    Token { chain_id: CHAIN_ID, signer: key.get_public_key(), valid_until_height, access }.sign(key)
}

pub fn create_claim(holder_id: u64, attempt: u32) -> SlotClaim {
    SlotClaim { slot: 0, holder_id, attempt, rank: None }
}

/// Opens slot 0 on channel 0 with the owner's token.
pub fn create_open(assignment: Assignment) -> Open {
    let token =
        sign_token(&get_owner_key(), Access::Owner { lease: assignment.lease }, Height::MAX);
    Open {
        channel: 0,
        assignment,
        token,
        writer: Some(create_claim(1, 1)),
        subscription: None,
        replays: false,
    }
}

pub fn encode_operations(operations: &[Operation<'_>]) -> Vec<u8> {
    let mut encoding = Vec::new();
    operations.iter().for_each(|operation| operation.encode(&mut encoding));
    encoding
}

pub fn encode_put(record: RecordId, value: &[u8]) -> Vec<u8> {
    encode_operations(&[Operation::Put { record, value }])
}

/// Returns the reason if `response` closes a channel.
pub fn find_close_reason(response: &Response) -> Option<CloseReason> {
    match response {
        Response::Closed { reason, .. } => Some((**reason).clone()),
        _ => None,
    }
}

pub fn parse_opened(
    connection: ConnectionId,
    responses: &[Response],
) -> Option<Result<(Writer, Opened), Error>> {
    match responses {
        [] => None,
        [Response::Opened { opened, .. }] => {
            let count = opened.writer.map_or(0, |grant| grant.count);
            Some(Ok((Writer { connection, count }, (**opened).clone())))
        }
        [Response::Closed { reason, .. }] if let CloseReason::Error(error) = &**reason => {
            Some(Err(error.clone()))
        }
        responses => panic!("expected one answer to the open, not {responses:?}"),
    }
}

impl Fixture {
    pub fn send_requests(&mut self, connection: ConnectionId, requests: &[ExecutorRequest<'_>]) {
        let payload: Vec<u8> = requests.iter().flat_map(encode_value).collect();
        self.engine.handle_client_payload(connection, &payload, Duration::ZERO, self.now);
        self.engine.record_input(connection, payload.len(), self.now);
    }

    pub fn send_on_new_connection(&mut self, request: ExecutorRequest<'_>) {
        let connection = self.engine.open_connection(self.now);
        self.send_requests(connection, &[request]);
    }

    /// Returns the pending messages other than heartbeats, presence and requests for a ping.
    pub fn receive_responses(&mut self, connection: ConnectionId) -> Vec<Response> {
        let mut responses = self.receive_messages(connection);
        responses.retain(|response| {
            !matches!(
                response,
                Response::Heartbeat { .. } | Response::Presence { .. } | Response::PingRequest
            )
        });
        responses
    }

    pub fn receive_messages(&mut self, connection: ConnectionId) -> Vec<Response> {
        let mut payload = Vec::new();
        self.engine.take_output(connection, self.now, &mut payload);
        decode_messages(payload.leak()).map(Result::unwrap).collect()
    }

    /// Sends `open` on a new connection, and repeats it as a client does if the slot is held.
    /// Returns the answers so far.
    pub fn send_open(&mut self, open: Open, needs_vacancy: bool) -> (ConnectionId, Vec<Response>) {
        let (connection, mut holder_tag) = (self.engine.open_connection(self.now), 0);
        loop {
            let fence = FenceCondition { needs_vacancy, holder_tag };
            self.send_requests(
                connection,
                &[ExecutorRequest::from_open(open.clone().into(), fence)],
            );
            // Among many connections, an observer's open runs from the backlog.
            if open.writer.is_none() && !self.engine.is_accepting_input(connection) {
                self.engine.run_tasks(self.now);
            }
            let responses = self.receive_responses(connection);
            match responses.first().and_then(find_close_reason) {
                Some(CloseReason::SlotHeld { holder_tag: tag }) if holder_tag == 0 => {
                    holder_tag = tag
                }
                _ => return (connection, responses),
            }
        }
    }

    pub fn open_channel(&mut self, open: Open) -> Result<(Writer, Opened), Error> {
        let (connection, responses) = self.send_open(open, false);
        parse_opened(connection, &responses).expect("the open has no answer")
    }

    /// Sends `open` on a new connection, and checks that it waits for the commit of its fence.
    pub fn start_fencing_open(&mut self, open: Open) -> ConnectionId {
        let (connection, responses) = self.send_open(open, false);
        assert_eq!(responses, []);
        connection
    }

    /// As `open_channel`, but adds blocks until the open is answered. The first one takes no time.
    pub fn open_with_fence(&mut self, open: Open) -> Result<(Writer, Opened), Error> {
        let (connection, responses) = self.send_open(open, false);
        if let Some(result) = parse_opened(connection, &responses) {
            return result;
        }
        for block_count in 0..6 {
            if let Some(result) = self.poll_opened(connection) {
                return result;
            } else if block_count == 0 {
                self.send_credit();
                self.advance_time(Duration::ZERO);
                seal_block(std::slice::from_mut(self), None);
            } else {
                self.run_blocks(1);
            }
        }
        self.await_opened(connection)
    }

    pub fn await_opened(&mut self, connection: ConnectionId) -> Result<(Writer, Opened), Error> {
        self.poll_opened(connection).expect("the open has no answer")
    }

    fn poll_opened(&mut self, connection: ConnectionId) -> Option<Result<(Writer, Opened), Error>> {
        parse_opened(connection, &self.receive_responses(connection))
    }

    pub fn open_writer(&mut self, assignment: Assignment) -> Writer {
        self.open_channel(create_open(assignment)).unwrap().0
    }

    pub fn apply(&mut self, writer: &mut Writer, operations: &[u8]) -> Result<Sequence, Error> {
        let request = ExecutorRequest::Apply { channel: 0, number: writer.count + 1, operations };
        self.await_answer(writer, request)
    }

    pub fn finish(&mut self, writer: &mut Writer, operations: &[u8]) -> Result<Sequence, Error> {
        let number = writer.count + 1;
        let request = ExecutorRequest::Finish { channel: 0, number, operations, result: b"won" };
        self.await_answer(writer, request)
    }

    fn await_answer(
        &mut self,
        writer: &mut Writer,
        request: ExecutorRequest<'_>,
    ) -> Result<Sequence, Error> {
        self.send_requests(writer.connection, &[request]);
        // A transaction with a large fan-out runs from the backlog.
        if !self.engine.is_accepting_input(writer.connection) {
            self.engine.run_tasks(self.now);
        }
        match self.receive_responses(writer.connection).pop() {
            Some(Response::Applied { number, sequence, .. }) => {
                writer.count = number;
                Ok(sequence)
            }
            Some(Response::Rejected { error, .. }) => Err(*error),
            response => panic!("expected Applied or Rejected, not {response:?}"),
        }
    }

    pub fn renew_token(&mut self, writer: &Writer, token: Bytes) -> Result<(), Error> {
        self.send_requests(writer.connection, &[ExecutorRequest::RenewToken { channel: 0, token }]);
        match self.receive_responses(writer.connection).pop() {
            Some(Response::TokenRenewed { error, .. }) => error.map_or(Ok(()), |error| Err(*error)),
            response => panic!("expected TokenRenewed, not {response:?}"),
        }
    }

    pub fn expect_close(&mut self, writer: &Writer) -> CloseReason {
        let responses = self.receive_responses(writer.connection);
        responses.last().and_then(find_close_reason).expect("the last response closes the channel")
    }
}
