//! A proxy between one executor and the voters, which acts on single messages.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use leasehold_cluster::NodeId;
use leasehold_config::ExecutorConfig;
use leasehold_ledger_core::UploadStore;
use leasehold_net::{FrameReader, write_frame};
use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::{LedgerRequest, decode_messages, encode_value};
use leasehold_protocol::{Body, Commit, LeaseId, SignedTransaction};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::{System, TIMEOUT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    Forward,
    /// Changes to `HoldResponses` as it forwards a final checkpoint.
    AwaitFinalCheckpoint,
    /// Delays all that the ledger sends until the policy changes.
    HoldResponses,
    /// Drops the commits that carry a checkpoint. Empty renewals pass.
    DropCheckpoints,
    /// Drops the commits of more than one write, as a path with too small an MTU does.
    DropLargeCommits,
    DropCommits,
}

/// One direction of a link, which all connections share in turns of `SEGMENT_BYTES`.
#[derive(Default)]
struct Shaper {
    bytes_per_s: Option<u64>,
    idle_time: Option<Instant>,
}

const SEGMENT_BYTES: usize = 16 * 1024;
/// The link makes up for a timer that fires this much too late.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(5);

async fn forward_frame(
    shaper: &Mutex<Shaper>,
    output: &mut WriteHalf<'_>,
    payload: &[u8],
) -> Result<()> {
    let mut frame = Vec::new();
    write_frame(&mut frame, payload).await?;
    forward_bytes(shaper, output, &frame).await
}

async fn forward_stream(
    shaper: &Mutex<Shaper>,
    mut input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
) -> Result<()> {
    let mut buffer = vec![0; SEGMENT_BYTES];
    while let byte_count @ 1.. = input.read(&mut buffer).await? {
        forward_bytes(shaper, &mut output, &buffer[..byte_count]).await?;
    }
    Ok(())
}

async fn forward_bytes(
    shaper: &Mutex<Shaper>,
    output: &mut WriteHalf<'_>,
    bytes: &[u8],
) -> Result<()> {
    for segment in bytes.chunks(SEGMENT_BYTES) {
        let end_time = {
            let (mut shaper, now) = (shaper.lock().unwrap(), Instant::now());
            let duration =
                shaper.bytes_per_s.map_or(0.0, |rate| segment.len() as f64 / rate as f64);
            let start_time = shaper.idle_time.unwrap_or(now).max(now - MAX_TIMER_DELAY);
            *shaper.idle_time.insert(start_time + Duration::from_secs_f64(duration))
        };
        if end_time > Instant::now() {
            sleep_until(end_time).await;
        }
        output.write_all(segment).await?;
    }
    Ok(())
}

#[derive(Clone)]
pub struct Interceptor {
    /// To the ledger, and from it.
    shapers: Arc<[Mutex<Shaper>; 2]>,
    policy: watch::Sender<Policy>,
    blocked_voter: watch::Sender<Option<NodeId>>,
    uploads: UploadStore,
    /// The commits that a policy acted on.
    commits: Arc<Mutex<Vec<SignedTransaction>>>,
}

impl Interceptor {
    /// Restarts `executor` behind the proxy.
    pub async fn install(system: &System, executor: NodeId) -> Result<Self> {
        let policy = watch::Sender::new(Policy::Forward);
        let interceptor = Self {
            shapers: Arc::default(),
            policy,
            blocked_voter: watch::Sender::new(None),
            uploads: UploadStore::default(),
            commits: Arc::default(),
        };
        let path = &system.get_node(executor).config;
        let mut config = ExecutorConfig::load(path)?;
        for (node, voter) in system.list_ledgers().zip(&mut config.voters) {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let target = std::mem::replace(voter, listener.local_addr()?.to_string());
            let interceptor = interceptor.clone();
            tokio::spawn(async move {
                while let Ok((source, _)) = listener.accept().await {
                    tokio::spawn(interceptor.clone().forward_connection(
                        source,
                        node,
                        target.clone(),
                    ));
                }
            });
        }
        for archive in &mut config.archives {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let target =
                std::mem::replace(&mut archive.address, listener.local_addr()?.to_string());
            let interceptor = interceptor.clone();
            tokio::spawn(async move {
                while let Ok((source, _)) = listener.accept().await {
                    tokio::spawn(interceptor.clone().forward_uploads(source, target.clone()));
                }
            });
        }
        std::fs::write(path, toml::to_string(&config)?)?;
        let old_lease = system.find_lease(executor).await?;
        system.drain_node(executor)?;
        system.wait_for_exit(executor, TIMEOUT)?;
        system.restart_node(executor)?;
        system.wait_for_new_lease(executor, &old_lease).await?;
        Ok(interceptor)
    }

    pub fn set_policy(&self, policy: Policy) {
        self.policy.send_replace(policy);
    }

    /// Limits each direction of the executor's link to all voters and archives together.
    pub fn set_bandwidth(&self, bytes_per_s: Option<u64>) {
        self.shapers.iter().for_each(|shaper| shaper.lock().unwrap().bytes_per_s = bytes_per_s);
    }

    /// Closes the executor's present and future connections to `voter`.
    pub fn block_voter(&self, voter: NodeId) {
        self.blocked_voter.send_replace(Some(voter));
    }

    pub fn list_commits(&self) -> Vec<SignedTransaction> {
        self.commits.lock().unwrap().clone()
    }

    async fn forward_connection(
        self,
        mut source: TcpStream,
        voter: NodeId,
        target: String,
    ) -> Result<()> {
        let mut target = TcpStream::connect(target).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let ((requests, to_executor), (responses, to_ledger)) = (source.split(), target.split());
        let mut blocked_voter = self.blocked_voter.subscribe();
        tokio::select! {
            biased;
            _ = blocked_voter.wait_for(|blocked| *blocked == Some(voter)) => Ok(()),
            result = self.forward_requests(requests, to_ledger) => result,
            result = self.forward_responses(responses, to_executor) => result,
        }
    }

    async fn forward_uploads(self, mut source: TcpStream, target: String) -> Result<()> {
        let mut target = TcpStream::connect(target).await?;
        let ((uploads, to_executor), (responses, to_archive)) = (source.split(), target.split());
        tokio::select! {
            result = forward_stream(&self.shapers[0], uploads, to_archive) => result,
            result = forward_stream(&self.shapers[1], responses, to_executor) => result,
        }
    }

    async fn forward_requests(&self, input: ReadHalf<'_>, mut output: WriteHalf<'_>) -> Result<()> {
        let mut reader = FrameReader::new(input, MAX_RESPONSE_FRAME_BYTES);
        write_frame(&mut output, &reader.read_frame().await?.unwrap_or_default()).await?;
        while let Some(payload) = reader.read_frame().await? {
            for request in decode_messages(&payload).collect::<Result<Vec<_>, _>>()? {
                if self.admit_request(&request)? {
                    forward_frame(&self.shapers[0], &mut output, &encode_value(&request)).await?;
                }
            }
        }
        Ok(())
    }

    fn admit_request(&self, request: &LedgerRequest) -> Result<bool> {
        let signed = match request {
            LedgerRequest::Commit { transaction, .. } => {
                SignedTransaction::decode(transaction.clone())?
            }
            LedgerRequest::Upload { part, .. } => {
                // The proxy has only one executor, so any lease serves as the key.
                let offset = self.uploads.add_part(LeaseId(0), part)?;
                if !part.is_last() || offset < part.header.byte_count {
                    return Ok(*self.policy.borrow() != Policy::DropLargeCommits);
                }
                self.uploads.decode_upload(LeaseId(0), &part.header)?
            }
            _ => return Ok(true),
        };
        let Body::Commit(Commit { checkpoints, .. }) = &signed.transaction.body else {
            unreachable!()
        };
        let is_final = checkpoints.iter().any(|checkpoint| checkpoint.ending.is_some());
        let policy = *self.policy.borrow();
        let is_admitted = match policy {
            Policy::AwaitFinalCheckpoint if is_final => {
                self.set_policy(Policy::HoldResponses);
                true
            }
            Policy::DropCheckpoints if !checkpoints.is_empty() => false,
            Policy::DropLargeCommits if signed.encoding.len() > 4096 => false,
            Policy::DropCommits => false,
            _ => return Ok(true),
        };
        self.commits.lock().unwrap().push(signed);
        Ok(is_admitted)
    }

    async fn forward_responses(
        &self,
        input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
    ) -> Result<()> {
        let mut reader = FrameReader::new(input, MAX_RESPONSE_FRAME_BYTES);
        let mut policy = self.policy.subscribe();
        while let Some(payload) = reader.read_frame().await? {
            drop(policy.wait_for(|&policy| policy != Policy::HoldResponses).await?);
            forward_frame(&self.shapers[1], &mut output, &payload).await?;
        }
        Ok(())
    }
}
