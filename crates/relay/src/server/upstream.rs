//! The connections of the hub's client core: one task each.

use std::io;

use leasehold_client_core::{Action, ConnectionId, Core, Peer};
use leasehold_config::ReplicaAddress;
use leasehold_net::{Connector, NodeIdentity, Stream};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::Input;

const READ_BUFFER_BYTES: usize = 16 * 1024;

pub(super) struct Upstream {
    connector: Connector,
    /// The voters, and then the archives.
    ledger_nodes: Vec<ReplicaAddress>,
    inputs: mpsc::Sender<Input>,
    /// The core sends only requests, and closes a connection that leaves them unanswered.
    tasks: FxHashMap<ConnectionId, (mpsc::UnboundedSender<Vec<u8>>, AbortHandle)>,
}

impl Upstream {
    pub fn new(
        connector: Connector,
        voters: Vec<String>,
        archives: Vec<ReplicaAddress>,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let voters = (0..).zip(voters).map(|(index, address)| ReplicaAddress { index, address });
        Self {
            connector,
            ledger_nodes: voters.chain(archives).collect(),
            inputs,
            tasks: FxHashMap::default(),
        }
    }

    pub fn perform_actions(&mut self, core: &mut Core) {
        while let Some(action) = core.poll_action() {
            match action {
                Action::Connect(id, peer) => self.start_task(id, peer),
                Action::Transmit(id) => {
                    let mut output = Vec::new();
                    core.take_output(id, &mut output);
                    // A task that has ended has reported that.
                    self.tasks.get(&id).map(|(outputs, _)| outputs.send(output));
                }
                Action::Disconnect(id) => {
                    self.tasks.remove(&id).inspect(|(_, task)| task.abort());
                }
            }
        }
    }

    fn start_task(&mut self, id: ConnectionId, peer: Peer) {
        // A node that is named by its identity presents the cluster's certificate, not its public one.
        let (address, identity) = match peer {
            Peer::Ledger(node) => {
                let ReplicaAddress { index, address } =
                    self.ledger_nodes[usize::from(node)].clone();
                (address, NodeIdentity::Ledger(index))
            }
            Peer::Executor { address, .. } => (address, NodeIdentity::Executor),
            Peer::Relay(address) => (address, NodeIdentity::Relay),
            Peer::Archive(_) => unreachable!("only a client behind a proxy discovers archives"),
        };
        let (connector, inputs) = (self.connector.clone(), self.inputs.clone());
        let (sender, outputs) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let connection = connector.connect_to_node(&address, identity);
            if let Err(error) =
                async { copy_bytes(connection.await?, id, outputs, &inputs).await }.await
            {
                tracing::debug!(address, %error, "a connection ended");
                drop(inputs.send(Input::Disconnect(id, error.to_string())).await);
            }
        });
        self.tasks.insert(id, (sender, task.abort_handle()));
    }
}

async fn copy_bytes(
    stream: Stream,
    id: ConnectionId,
    mut outputs: mpsc::UnboundedReceiver<Vec<u8>>,
    inputs: &mpsc::Sender<Input>,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let write_outputs = async {
        while let Some(output) = outputs.recv().await {
            writer.write_all(&output).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let read_inputs = async {
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            drop(inputs.send(Input::Bytes(id, buffer[..length].to_vec())).await);
        }
        Err(io::Error::other("the peer closed the connection"))
    };
    tokio::select! {
        result = write_outputs => result,
        result = read_inputs => result,
    }
}
