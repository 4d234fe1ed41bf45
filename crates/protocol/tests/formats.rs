//! Pins this crate's formats. Their serde types are traced, and the rest has samples.

use bytes::Bytes;
use leasehold_formats::Format;
use leasehold_protocol::import::ImportWriter;
use leasehold_protocol::wire::*;
use leasehold_protocol::*;

const CHAIN_ID: ChainId = ChainId([1; 8]);

fn encode_operations() -> Vec<u8> {
    let mut encoding = Vec::new();
    for operation in [
        Operation::Put { record: 0, value: b"0123456789" },
        Operation::Patch { record: 0, offset: 200, bytes: b"xy" },
        Operation::Delete { record: 1 },
        Operation::Add { record: 1, offset: 8, delta: i64::MIN },
        Operation::Transfer { record: 0, offset: 1, target: 1, target_offset: 2, amount: u64::MAX },
        Operation::ExpectValue { record: 0, value: b"" },
        Operation::ExpectVersion {
            record: 0,
            version: Version::Ledger { height: Height(1000), index: 7 },
        },
        Operation::ExpectVersion {
            record: 0,
            version: Version::Executor { delegation: DelegationNumber(300), sequence: Sequence(5) },
        },
        Operation::ExpectAbsent { record: 1 },
    ] {
        operation.encode(&mut encoding);
    }
    encoding
}

/// Has a table of small steps, and records that are patched, rewritten, created and deleted.
fn encode_delta() -> Vec<u8> {
    let create_value =
        |index: u64, step: u64| Some([index * 1000 + step, index].map(u64::to_le_bytes).concat());
    let mut changes: Vec<_> =
        (0..60).map(|index| (create_value(index, 0), create_value(index, index % 3))).collect();
    changes.extend([
        (Some(vec![0; 40]), Some([&[0; 30][..], b"xyz", &[0; 7]].concat())),
        (Some(b"short".to_vec()), Some(b"rewritten".to_vec())),
        (None, Some(b"new".to_vec())),
        (Some(b"old".to_vec()), None),
    ]);
    let base: RecordSet = changes.iter().map(|(old, _)| old.as_ref()).collect();
    let current: RecordSet = changes.iter().map(|(_, new)| new.as_ref()).collect();
    let mut delta = Vec::new();
    DeltaEncoder::default().encode_delta(&base, &current, &mut delta);
    delta
}

fn encode_echo() -> Vec<u8> {
    let lease = LeaseId(2);
    let key = ProbeKey::derive(&SigningKey::from_seed([7; 32]), ChainId([1; 8]), lease, 3);
    key.encode_datagram(&Echo { lease, number: 4, clock_ms: Some(5) })
}

#[test]
fn renewal_datagram_format_is_pinned() {
    let request = RenewalRequest { token: 1, transactions: vec![Bytes::from_static(b"commit")] };
    let answer = RenewalAnswer { token: 1, height: Height(2), clock_ms: 3 };
    Format::new("renewal-datagram", 1)
        .add_type::<RenewalRequest>("request")
        .add_type::<RenewalAnswer>("answer")
        .add_sample("request", request.to_datagram())
        .add_sample("answer", answer.to_datagram())
        .assert_pinned();
}

#[test]
fn wire_format_is_pinned() {
    let mut frame = Vec::new();
    let hello = Hello { chain_id: CHAIN_ID, nonce: [3; 16] };
    append_frame(&mut frame, |payload| payload.extend(hello.encode()));
    Format::new("wire", WIRE_VERSION)
        .add_sample("hello frame", frame)
        .add_sample("operations", encode_operations())
        .add_sample("connection digest", SignaturePurpose::Connection.compute_digest(&[3; 16]))
        .add_type::<LedgerRequest>("ledger request")
        .add_type::<LedgerResponse>("ledger response")
        .add_type::<ExecutorRequest>("executor request")
        .add_type::<ExecutorResponse>("executor response")
        .add_type::<RelayRequest>("relay request")
        .add_type::<RelayResponse>("relay response")
        .add_type::<StreamRecord>("stream record")
        .add_type::<Probe>("probe")
        .add_type::<Echo>("echo")
        .add_sample("echo datagram", encode_echo())
        .assert_pinned_since(MIN_WIRE_VERSION);
}

#[test]
fn a_connection_has_the_greatest_version_of_both_ranges() {
    let hello = Hello { chain_id: CHAIN_ID, nonce: [3; 16] };
    let negotiate =
        |versions| Hello::negotiate_version(&hello.encode_with_versions(versions), 6..=8);
    for (versions, expected) in [(6..=6, 6), (5..=7, 7), (8..=9, 8), (5..=9, 8)] {
        assert_eq!(negotiate(versions), Ok((hello, expected)));
    }
    for (versions, expected) in [(5..=5, "version 5,"), (9..=10, "9 to 10")] {
        let message = negotiate(versions).unwrap_err().to_string();
        assert!(message.contains(expected) && message.contains("6 to 8"), "{message}");
    }
    let payload = [hello.encode_with_versions(5..=7), b"later fields".to_vec()].concat();
    assert_eq!(Hello::negotiate_version(&payload, 5..=5), Ok((hello, 5)));
}

#[test]
fn transaction_format_is_pinned() {
    let key = SigningKey::from_seed([7; 32]);
    let keys = KeyList::new(["a", "é/😀"]).unwrap();
    let transaction = Transaction {
        chain_id: CHAIN_ID,
        signer: key.get_public_key(),
        valid_until_height: Height(9),
        nonce: u64::MAX,
        body: Body::Write { keys, operations: encode_operations().into() },
    };
    let signed = transaction.sign(&key);
    Format::new("transaction", TRANSACTION_VERSION)
        .add_sample("signed write", &signed.encoding)
        .add_sample("ID", signed.id.0)
        .add_sample("delta", encode_delta())
        .add_type::<Transaction>("transaction")
        .assert_pinned();
    for version in [3, 4] {
        Format::new("transaction", version)
            .add_type::<Transaction>("transaction")
            .assert_reads_released();
    }
}

#[test]
fn a_block_accepts_the_transaction_versions_from_3_to_its_own() {
    let key = SigningKey::from_seed([7; 32]);
    let (signer, valid_until_height) = (key.get_public_key(), Height(9));
    let body = Body::RevokeLease(LeaseId(1));
    let transaction =
        Transaction { chain_id: CHAIN_ID, signer, valid_until_height, nonce: 1, body };
    let encoding = transaction.sign(&key).encoding;
    for (block_version, expected_versions) in [
        (BlockVersion::Four, &[3][..]),
        (BlockVersion::Five, &[3, 4]),
        (BlockVersion::Six, &[3, 4, 5]),
        (BlockVersion::Seven, &[3, 4, 5]),
    ] {
        let is_accepted = |&version: &u8| {
            let encoding = [&[version], &encoding[1..]].concat();
            SignedTransaction::decode_logged(encoding.into(), block_version).is_ok()
        };
        assert_eq!(Vec::from_iter((0..=u8::MAX).filter(is_accepted)), expected_versions);
    }
}

#[test]
fn token_format_is_pinned() {
    let key = SigningKey::from_seed([7; 32]);
    let (signer, access) = (key.get_public_key(), Access::Observer { origin: DelegationNumber(2) });
    let encoding =
        Token { chain_id: CHAIN_ID, signer, valid_until_height: Height(9), access }.sign(&key);
    Format::new("token", encoding[0])
        .add_text("text", format_token(&encoding))
        .add_type::<Token>("token")
        .assert_pinned();
}

#[test]
fn block_format_is_pinned() {
    let transactions = vec![Bytes::from_static(b"first"), Bytes::from_static(&[2; 130])];
    let block = Block {
        version: BlockVersion::CURRENT,
        height: Height(300),
        sealed_unix_ms: 1 << 40,
        parent_hash: Some(leasehold_protocol::StateHash([3; 16])),
        transactions,
    };
    Format::new("block", block.encode()[0]).add_sample("block", block.encode()).assert_pinned();
}

#[test]
fn import_format_is_pinned() {
    let mut writer = ImportWriter::new(Vec::new()).unwrap();
    writer.write_record("key", b"value").unwrap();
    let file = writer.finish().unwrap();
    Format::new("import", file[7]).add_sample("file", &file).assert_pinned();
}
