//! Queries and transactions of the greatest valid size and of the greatest frame, from many connections.

use std::fs;

use anyhow::{Context, Result};
use bytes::Bytes;
use leasehold_cluster::NodeId;
use leasehold_net::write_frame;
use leasehold_protocol::import::ImportWriter;
use leasehold_protocol::limits::*;
use leasehold_protocol::wire::{Hello, LedgerRequest, encode_value};
use leasehold_protocol::*;
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;

use crate::fixture::{Fixture, TIMEOUT, create_delegate, encode_increment};

/// Each reads another stored record 1,024 times, which makes an answer of 64 MiB.
const READER_COUNT: usize = 48;
/// What the manual allows a node at the smallest limit in memory that it sizes.
const MAX_PEAK_BYTES: u64 = 2 << 30;

/// The sizes of a request's strings and lists.
struct Sizes {
    text_bytes: usize,
    list_length: usize,
}

const VALID: Sizes = Sizes { text_bytes: MAX_KEY_BYTES, list_length: MAX_BATCH_DELEGATIONS };
/// A database takes keys of at most 65,535 bytes.
const OVERLONG: Sizes = Sizes { text_bytes: 300_000, list_length: 200_000 };

impl Sizes {
    fn create_text(&self) -> String {
        format!("game/{}", "k".repeat(self.text_bytes - 5))
    }

    fn create_numbers(&self) -> Vec<DelegationNumber> {
        (1..=self.list_length as u64).map(DelegationNumber).collect()
    }
}

/// Leaves out the queries that have only fields of a fixed size, and a small answer.
fn list_queries(sizes: &Sizes) -> Vec<Query> {
    let (text, numbers) = (|| sizes.create_text(), || sizes.create_numbers());
    let (owner, limit, height) = (PrincipalId(0), u32::MAX, None);
    let (subject, start) = (RecordingSubject::Name(text()), RecordingStart::Beginning);
    let after_height = Height::ZERO;
    vec![
        Query::ListRecords { prefix: String::new(), after: Some(text()), limit },
        Query::ListRecords { prefix: text(), after: None, limit },
        Query::Delegations { numbers: numbers(), with_keys: true },
        Query::DelegationByName { owner, name: text() },
        Query::DelegationByKey(text()),
        Query::ListDelegations { owner, after: None, limit },
        Query::StalledDelegations(numbers()),
        Query::Outcomes { owner: None, after_cursor: None, limit },
        Query::Leases(Some(vec![LeaseId(1); sizes.list_length])),
        Query::Principals(None),
        Query::ModulePart { owner, hash: ProgramHash([0; 32]), offset: limit, length: limit },
        Query::Echo(text().into()),
        Query::History(HistoryQuery::Changes {
            prefix: text(),
            after_height,
            after_key: Some(text()),
            limit,
        }),
        Query::History(HistoryQuery::Records {
            prefix: String::new(),
            height,
            after_key: Some(text()),
            limit,
        }),
        Query::History(HistoryQuery::Key { key: text(), after_height: None, limit }),
        Query::Recording(RecordingQuery { subject, start, waits: true }),
    ]
}

/// Leaves out the bodies that have only fields of a fixed size. The lease does not exist, so that
/// the valid ones end no lease.
fn list_bodies(sizes: &Sizes) -> Result<Vec<Body>> {
    let (text, numbers) = (|| sizes.create_text(), || sizes.create_numbers());
    let keys = KeyList::new((0..MAX_RECORDS).map(|index| format!("game/{index:0251}")))?;
    let (lease, owner, height) = (LeaseId(100), PrincipalId(0), Height::ZERO);
    let (delegation, hash) = (DelegationNumber(1), ProgramHash([0; 32]));
    let bytes = Bytes::from(vec![0; sizes.text_bytes.max(MAX_RECORD_BYTES)]);
    let placement = Placement { avoid: vec![lease; sizes.list_length], ..Placement::default() };
    let claim = |index: usize| Delegate {
        prefixes: KeyList::new([format!("rival/{index}")]).unwrap(),
        ..create_delegate(text(), KeyList::default())
    };
    let (unlocked_keys, refunds, request_id) = (KeyList::default(), bytes.clone(), text());
    let operations = || bytes.clone();
    let selection = NumberSelection::List(numbers());
    let grant = PrincipalChange::Grant(Permission::Write(text()));
    Ok(vec![
        Body::Write { keys: keys.clone(), operations: operations() },
        Body::Delegate(create_delegate(text(), keys.clone())),
        Body::DelegateBatch((1..=3).map(claim).collect()),
        Body::AddKeys(AddKeys {
            delegation,
            keys,
            unlocked_keys,
            operations: Bytes::new(),
            refunds,
            request_id,
        }),
        Body::Extend(numbers().into_iter().map(|number| (number, height)).collect()),
        Body::Revoke(numbers()),
        Body::Close(numbers()),
        Body::ReportUnreachable(UnreachableReport::Delegations(numbers())),
        Body::RevokeUnreachable(UnreachableRevoke {
            lease,
            owner,
            height,
            numbers: Some(numbers()),
        }),
        Body::RevertUnreachable { lease, owner, height, numbers: numbers() },
        Body::RevokeRange {
            lease,
            owner,
            height,
            first: DelegationNumber(0),
            last: DelegationNumber(u64::MAX),
            kept: numbers(),
        },
        Body::WithdrawRevokes(RevokeWithdrawal { lease, owner, height, selection }),
        Body::DeclineRecoveries { lease, numbers: numbers() },
        Body::Resume { delegations: numbers(), placement, program_change: Default::default() },
        Body::ReplaceProgram { delegations: numbers(), expected_hash: None, hash },
        Body::Register(Registration { executor: text(), address: text(), ..Default::default() }),
        Body::Administer { principal: text(), changes: vec![grant] },
        Body::Cordon { executor: text(), is_cordoned: true },
        Body::RetireNames { prefix: text() },
        Body::DeployProgram(operations()),
    ])
}

/// Sends each payload on one connection, and discards a frame of responses for each.
async fn send_payloads(
    mut stream: leasehold_net::Stream,
    chain_id: ChainId,
    payloads: Vec<Vec<u8>>,
) -> Result<()> {
    for payload in [Hello { chain_id, nonce: [0; 16] }.encode()].into_iter().chain(payloads) {
        write_frame(&mut stream, &payload).await?;
        let length = tokio::time::timeout(TIMEOUT, stream.read_u32_le()).await??;
        tokio::io::copy(&mut (&mut stream).take(length.into()), &mut tokio::io::sink()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn largest_requests_get_responses_and_exhaust_no_memory() -> Result<()> {
    let import = tempfile::NamedTempFile::new()?;
    let format_key = |index: usize| format!("rival/{index:02}");
    let mut writer = ImportWriter::new(import.as_file())?;
    for index in 0..READER_COUNT {
        writer.write_record(&format_key(index), &[1; MAX_RECORD_BYTES])?;
    }
    writer.finish()?;
    let fixture = Fixture::start_with(|options| {
        (options.import, options.archive_count) = (Some(import.path().to_owned()), 1);
    })?;
    let (cluster, chain_id) = (&fixture.cluster, fixture.chain_id);
    let (leader, archive) = (cluster.find_leader(TIMEOUT)?, NodeId::Archive(0));
    let encode_query = |query| {
        encode_value(&LedgerRequest::Query { id: 1, consistency: Consistency::Linearizable, query })
    };

    let mut connections = Vec::new();
    let unknown_key = SigningKey::from_seed([9; 32]);
    for key in ["game", "rival", "other-executor", "admin"]
        .map(|name| fixture.load_key(name))
        .into_iter()
        .chain([unknown_key])
    {
        let template = fixture.create_transaction(&key, Body::Revoke(Vec::new()));
        let (signer, valid_until_height) = (template.signer, template.valid_until_height);
        let token = Token { chain_id, signer, valid_until_height, access: Access::Reader };
        let authentication = encode_value(&LedgerRequest::Authenticate(token.sign(&key)));
        for sizes in [VALID, OVERLONG] {
            let queries = list_queries(&sizes).into_iter().map(encode_query);
            let payloads =
                Vec::from_iter(queries.map(|query| [&authentication[..], &query].concat()));
            connections.extend([(leader, payloads.clone()), (archive, payloads)]);
            for body in list_bodies(&sizes)? {
                let transaction = Transaction { body, ..template.clone() }.sign(&key).encoding;
                connections.push((
                    leader,
                    vec![encode_value(&LedgerRequest::Submit { id: 1, transaction })],
                ));
            }
        }
    }
    // The delay keeps all of these reads in the store at the same time.
    let directory = cluster.get_node(archive).data_dir.as_ref().context("an archive has data")?;
    fs::write(directory.join("inject-store-delay"), "200")?;
    for index in 0..READER_COUNT {
        let keys = KeyList::new(vec![format_key(index); MAX_RECORDS])?;
        connections.push((archive, vec![encode_query(Query::Records(keys))]));
    }

    let mut streams = Vec::new();
    for (node, payloads) in connections.into_iter().rev() {
        streams.push((fixture.connector.connect(&cluster.get_node(node).address).await?, payloads));
    }
    let mut tasks = JoinSet::from_iter(
        streams.into_iter().map(|(stream, payloads)| send_payloads(stream, chain_id, payloads)),
    );
    let client_key = fixture.load_key("client");
    while !tasks.is_empty() {
        let (keys, operations) = (KeyList::new(["counter"])?, encode_increment(0).into());
        fixture.submit_body(&client_key, Body::Write { keys, operations }).await?;
        while let Some(result) = tasks.try_join_next() {
            result??;
        }
    }
    for node in [leader, archive] {
        let peak_bytes = cluster.get_usage(node).peak_memory_bytes;
        println!("{node} took {} MiB", peak_bytes >> 20);
        assert!(peak_bytes < MAX_PEAK_BYTES, "{node} took {} MiB", peak_bytes >> 20);
    }
    fixture.assert_undisturbed()
}
