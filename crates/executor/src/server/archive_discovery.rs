//! Finds the archives that were added after this executor's start. The voters accept `record` once
//! they list an archive, and answer an upload with the addresses of those.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use leasehold_config::{ExecutorConfig, ReplicaAddress};
use leasehold_net::{ClientConnection, NodeIdentity, write_frame};
use leasehold_protocol::NodeIndex;
use leasehold_protocol::limits::FIRST_ARCHIVE_INDEX;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, encode_value};
use tokio::time::{sleep, timeout};

use super::archive_links::{ArchiveEvent, LinkContext, read_response};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct ArchiveDiscovery {
    context: Arc<LinkContext>,
    voters: Vec<String>,
    /// In the order of the engine's archives.
    archives: Vec<ReplicaAddress>,
}

impl ArchiveDiscovery {
    pub fn new(config: &ExecutorConfig, context: Arc<LinkContext>) -> Self {
        Self { context, voters: config.voters.clone(), archives: config.archives.clone() }
    }

    /// Asks the voters in turn while no archive takes the chunks. Ends with the event loop.
    pub async fn run_discovery(mut self) -> io::Result<()> {
        // They have the index and the host of a known archive, whose configured port counts.
        let mut aliases = BTreeSet::new();
        for (index, voter) in (0..).zip(self.voters.clone()).cycle() {
            self.context.outage.notified().await;
            let answer = timeout(REQUEST_TIMEOUT, self.fetch_addresses(index, &voter)).await;
            for address in answer.into_iter().flatten().flatten() {
                if aliases.contains(&address)
                    || self.archives.iter().any(|archive| archive.address == address)
                {
                    continue;
                }
                match timeout(REQUEST_TIMEOUT, self.fetch_index(&address)).await {
                    Ok(Ok(index)) if self.has_archive(index, &address) => {
                        aliases.insert(address);
                    }
                    Ok(Ok(index)) => self.add_archive(ReplicaAddress { index, address }).await?,
                    result => tracing::debug!(address, ?result, "cannot reach a new archive"),
                }
            }
            sleep(REQUEST_INTERVAL).await;
        }
        Ok(())
    }

    fn has_archive(&self, index: NodeIndex, address: &str) -> bool {
        let get_host = |address: &str| address.rsplit_once(':').map(|parts| parts.0.to_owned());
        let mut archives = self.archives.iter();
        archives.any(|known| known.index == index && get_host(&known.address) == get_host(address))
    }

    async fn add_archive(&mut self, archive: ReplicaAddress) -> io::Result<()> {
        tracing::warn!(archive.address, "uploading to an archive that the configuration lacks");
        let archive_index = self.archives.len();
        self.context.send_event(archive_index, ArchiveEvent::Added).await?;
        self.archives.push(archive.clone());
        tokio::spawn(self.context.clone().run_link(archive_index, archive));
        Ok(())
    }

    /// A voter of release 0.2.0 refuses the request.
    async fn fetch_addresses(&self, index: NodeIndex, voter: &str) -> io::Result<Vec<String>> {
        match self.context.request_upload(voter, NodeIdentity::Ledger(index)).await? {
            (_, LedgerResponse::PublicAddresses(addresses)) => Ok(addresses.archives),
            (_, response) => Err(io::Error::other(format!("unexpected response {response:?}"))),
        }
    }

    /// The link then verifies that the node's certificate has this index.
    async fn fetch_index(&self, address: &str) -> io::Result<NodeIndex> {
        let stream = self.context.connector.connect(address).await?;
        let mut connection = ClientConnection::open(stream, self.context.chain_id).await?;
        write_frame(&mut connection.writer, &encode_value(&LedgerRequest::Status { id: 0 }))
            .await?;
        match read_response(&mut connection).await? {
            LedgerResponse::Status { status, .. } if status.index >= FIRST_ARCHIVE_INDEX => {
                Ok(status.index)
            }
            response => Err(io::Error::other(format!("unexpected response {response:?}"))),
        }
    }
}
