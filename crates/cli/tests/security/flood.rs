use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_net::{FrameReader, write_frame};
use leasehold_protocol::limits::MAX_RESPONSE_FRAME_BYTES;
use leasehold_protocol::wire::{Hello, LedgerRequest, encode_value};
use leasehold_protocol::{Body, Consistency, Height, KeyList, Query, WatchFilter};
use leasehold_rpc::NodeConnection;
use tokio::task::JoinSet;

use crate::fixture::{Fixture, TIMEOUT, encode_increment};

const CONNECTIONS_PER_KIND: usize = 16;
const REQUESTS_PER_FRAME: usize = 100;
/// More than two lease TTLs.
const BLOCK_COUNT: usize = 35;

/// Floods the leader with forged signatures, large reads and TLS handshakes.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_anonymous_flood_costs_no_lease_and_no_election() -> Result<()> {
    let fixture = Fixture::start()?;
    let (game, leader) = (fixture.load_key("game"), fixture.cluster.find_leader(TIMEOUT)?);
    let term = fixture.cluster.get_status(leader)?.term;
    let write =
        Body::Write { keys: KeyList::new(["game/a"])?, operations: encode_increment(0).into() };
    let forged = fixture.create_transaction(&game, write).sign(&fixture.load_key("rival"));
    let keys: Vec<_> = (0..1024).map(|index| format!("game/{index}")).collect();
    let query = Query::Records(KeyList::new(keys.iter().map(String::as_str))?);
    let requests = [
        LedgerRequest::Submit { id: 1, transaction: forged.encoding },
        LedgerRequest::Query { id: 1, consistency: Consistency::MinHeight(Height(0)), query },
    ];
    let mut watcher = fixture.connect_to_leader().await?;
    let (address, chain_id) = (&fixture.cluster.get_node(leader).address, fixture.chain_id);
    let mut tasks: JoinSet<Result<()>> = JoinSet::new();
    for _ in 0..CONNECTIONS_PER_KIND {
        for request in &requests {
            let payload = encode_value(request).repeat(REQUESTS_PER_FRAME);
            let (input, mut output) = tokio::io::split(fixture.connector.connect(address).await?);
            write_frame(&mut output, &Hello { chain_id, nonce: [0; 16] }.encode()).await?;
            tasks.spawn(async move {
                loop {
                    write_frame(&mut output, &payload).await?;
                }
            });
            tasks.spawn(async move {
                let mut reader = FrameReader::new(input, MAX_RESPONSE_FRAME_BYTES);
                while reader.read_frame().await?.is_some() {}
                Ok(())
            });
        }
        let (connector, address) = (fixture.connector.clone(), address.clone());
        tasks.spawn(async move {
            loop {
                drop(NodeConnection::open(&connector, &address, chain_id).await);
            }
        });
    }

    let filter = WatchFilter::Prefix(String::new());
    watcher.send_request(&LedgerRequest::Watch { id: 1, filter, after_height: None }).await?;
    let (start, cpu_time) = (Instant::now(), fixture.cluster.get_usage(leader).cpu_time);
    let mut longest_interval = Duration::ZERO;
    for _ in 0..BLOCK_COUNT {
        let block_start = Instant::now();
        watcher.receive_response().await?;
        longest_interval = longest_interval.max(block_start.elapsed());
    }
    println!(
        "block interval: mean {:?}, longest {longest_interval:?}; the leader used {:.1} cores",
        start.elapsed() / BLOCK_COUNT as u32,
        (fixture.cluster.get_usage(leader).cpu_time - cpu_time).div_duration_f64(start.elapsed()),
    );
    tasks.shutdown().await;
    assert_eq!(fixture.cluster.get_status(leader)?.term, term);
    fixture.assert_undisturbed()
}
