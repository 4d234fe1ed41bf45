//! A proxy between one executor and the voters, which acts on single messages.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use leasehold_cluster::NodeId;
use leasehold_config::ExecutorConfig;
use leasehold_net::{FrameReader, write_frame};
use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::{LedgerRequest, decode_messages, encode_value};
use leasehold_protocol::{Body, Commit, SignedTransaction};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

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

#[derive(Clone)]
pub struct Interceptor {
    policy: watch::Sender<Policy>,
    /// The commits that a policy acted on.
    commits: Arc<Mutex<Vec<SignedTransaction>>>,
}

impl Interceptor {
    /// Restarts `executor` behind the proxy.
    pub async fn install(system: &System, executor: NodeId) -> Result<Self> {
        let interceptor =
            Self { policy: watch::Sender::new(Policy::Forward), commits: Arc::default() };
        let path = &system.get_node(executor).config;
        let mut config = ExecutorConfig::load(path)?;
        for voter in &mut config.voters {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let target = std::mem::replace(voter, listener.local_addr()?.to_string());
            let interceptor = interceptor.clone();
            tokio::spawn(async move {
                while let Ok((source, _)) = listener.accept().await {
                    tokio::spawn(interceptor.clone().forward_connection(source, target.clone()));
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

    pub fn list_commits(&self) -> Vec<SignedTransaction> {
        self.commits.lock().unwrap().clone()
    }

    async fn forward_connection(self, mut source: TcpStream, target: String) -> Result<()> {
        let mut target = TcpStream::connect(target).await?;
        source.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let ((requests, to_executor), (responses, to_ledger)) = (source.split(), target.split());
        tokio::select! {
            result = self.forward_requests(requests, to_ledger) => result,
            result = self.forward_responses(responses, to_executor) => result,
        }
    }

    async fn forward_requests(&self, input: ReadHalf<'_>, mut output: WriteHalf<'_>) -> Result<()> {
        let mut reader = FrameReader::new(input, MAX_RESPONSE_FRAME_BYTES);
        write_frame(&mut output, &reader.read_frame().await?.unwrap_or_default()).await?;
        while let Some(payload) = reader.read_frame().await? {
            for request in decode_messages(&payload).collect::<Result<Vec<_>, _>>()? {
                if self.admit_request(&request)? {
                    write_frame(&mut output, &encode_value(&request)).await?;
                }
            }
        }
        Ok(())
    }

    fn admit_request(&self, request: &LedgerRequest) -> Result<bool> {
        let LedgerRequest::Commit { transaction, .. } = request else { return Ok(true) };
        let signed = SignedTransaction::decode(transaction.clone())?;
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
            Policy::DropLargeCommits if transaction.len() > 4096 => false,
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
            write_frame(&mut output, &payload).await?;
        }
        Ok(())
    }
}
