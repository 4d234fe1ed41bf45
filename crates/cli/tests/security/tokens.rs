use anyhow::{Context, Result};
use bytes::Bytes;
use leasehold_net::{FrameReader, Stream, write_frame};
use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::{
    CloseReason, ExecutorRequest, ExecutorResponse, FenceCondition, Hello, Open, SlotClaim,
    decode_messages, encode_value,
};
use leasehold_protocol::{
    Access, Assignment, ChainId, Height, Operation, Rule, Sequence, Token, TokenOptions,
};
use leasehold_rpc::limit_duration;

use crate::fixture::{EXECUTOR, Fixture, TIMEOUT, assert_refused, encode_increment};

/// A connection to the executor with one channel.
#[derive(Debug)]
struct Channel {
    reader: FrameReader<Stream>,
    /// When the channel was opened.
    sequence: Sequence,
}

impl Channel {
    /// Fences the holder whose ID precedes `holder_id`, if there is one.
    async fn open(
        fixture: &Fixture,
        assignment: Assignment,
        token: Bytes,
        slot: u8,
        holder_id: u32,
    ) -> Result<Self> {
        let stream = fixture.connector.connect(&fixture.cluster.get_node(EXECUTOR).address).await?;
        let mut reader = FrameReader::new(stream, MAX_RESPONSE_FRAME_BYTES);
        let hello = Hello { chain_id: fixture.chain_id, nonce: [0; 16] };
        write_frame(reader.get_mut(), &hello.encode()).await?;
        reader.read_frame().await?;
        let writer = Some(SlotClaim { slot, holder_id: holder_id.into(), attempt: 1, rank: None });
        let open =
            Open { channel: 0, assignment, token, writer, subscription: None, replays: false };
        let mut channel = Self { reader, sequence: Sequence(0) };
        let fence = FenceCondition { needs_vacancy: false, holder_tag: holder_id - 1 };
        channel.sequence =
            channel.send_request(ExecutorRequest::from_open(open.into(), fence)).await?;
        Ok(channel)
    }

    async fn apply_operations(&mut self, number: u64, operations: &[u8]) -> Result<Sequence> {
        self.send_request(ExecutorRequest::Apply { channel: 0, number, operations }).await
    }

    /// Returns the sequence in the answer, or the executor's refusal.
    async fn send_request(&mut self, request: ExecutorRequest<'_>) -> Result<Sequence> {
        write_frame(self.reader.get_mut(), &encode_value(&request)).await?;
        limit_duration(TIMEOUT, self.receive_answer()).await
    }

    async fn receive_answer(&mut self) -> Result<Sequence> {
        loop {
            let payload = self.reader.read_frame().await?.context("the connection ended")?;
            for response in decode_messages(&payload) {
                match response? {
                    ExecutorResponse::Opened { opened, .. } => return Ok(opened.snapshot.sequence),
                    ExecutorResponse::Applied { sequence, .. } => return Ok(sequence),
                    ExecutorResponse::Rejected { error, .. }
                    | ExecutorResponse::Disconnect(error) => return Err((*error).into()),
                    ExecutorResponse::Closed { reason, .. } => match *reason {
                        CloseReason::Error(error) => return Err(error.into()),
                        reason => anyhow::bail!("the channel closed: {reason:?}"),
                    },
                    _ => {}
                }
            }
        }
    }
}

#[tokio::test]
async fn refuses_a_token_that_is_forged_expired_or_used_beyond_its_scope() -> Result<()> {
    let fixture = Fixture::start()?;
    let [game, rival] = ["game", "rival"].map(|name| fixture.load_key(name));
    let assignment = fixture.delegate_keys("game", &["game/ann", "game/bob"]).await?;
    let other_assignment = fixture.delegate_keys("game", &["game/eve"]).await?;
    let origin = assignment.origin;
    let scope = TokenOptions::from_rules([Rule::increase("game/ann")]).to_scope()?;
    let valid = Token {
        chain_id: fixture.chain_id,
        signer: game.get_public_key(),
        valid_until_height: Height(u64::MAX),
        access: Access::Writer { origin, slot: 1, scope },
    };
    let rival_owner = Token {
        signer: rival.get_public_key(),
        access: Access::Owner { lease: assignment.lease },
        ..valid
    };
    let cases = [
        (valid.sign(&rival), assignment, 1, "signature"),
        (rival_owner.sign(&rival), assignment, 1, "owner"),
        (Token { chain_id: ChainId([7; 8]), ..valid.clone() }.sign(&game), assignment, 1, "chain"),
        (
            Token { valid_until_height: Height(1), ..valid.clone() }.sign(&game),
            assignment,
            1,
            "height",
        ),
        (
            Token { access: Access::Observer { origin }, ..valid }.sign(&game),
            assignment,
            1,
            "token",
        ),
        (valid.sign(&game), other_assignment, 1, "token"),
        (valid.sign(&game), assignment, 0, "token"),
    ];
    for (token, assignment, slot, cause) in cases {
        let result = Channel::open(&fixture, assignment, token, slot, 1).await;
        assert_refused(result, "unauthorized", cause);
    }

    let mut channel = Channel::open(&fixture, assignment, valid.sign(&game), 1, 1).await?;
    let mut put = Vec::new();
    Operation::Put { record: 0, value: b"rich" }.encode(&mut put);
    let partly_allowed = [encode_increment(0), encode_increment(1)].concat();
    for operations in [&put, &encode_increment(1), &partly_allowed] {
        assert_refused(channel.apply_operations(1, operations).await, "unauthorized", "token");
    }
    let finish = ExecutorRequest::Finish { channel: 0, number: 1, operations: &[], result: &[] };
    assert_refused(channel.send_request(finish).await, "unauthorized", "token");
    assert_eq!(channel.apply_operations(1, &encode_increment(0)).await?, 1);

    let short_lived = Token { valid_until_height: fixture.get_height() + 10, ..valid };
    let mut channel = Channel::open(&fixture, assignment, short_lived.sign(&game), 1, 2).await?;
    assert_eq!(channel.sequence, 1);
    let closure = limit_duration(TIMEOUT, channel.receive_answer()).await;
    assert_refused(closure, "unauthorized", "height");
    Ok(())
}
