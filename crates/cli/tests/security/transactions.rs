use anyhow::{Result, bail};
use bytes::Bytes;
use leasehold_config::generate_signing_key;
use leasehold_protocol::wire::{LedgerRequest, LedgerResponse, NodeOperation};
use leasehold_protocol::{
    Body, ChainId, Checkpoint, Commit, Effect, Ending, KeyList, Permission, PrincipalChange,
    RecordSet, Sequence, SignaturePurpose, SigningKey, Transaction, truncate_checksum,
};
use leasehold_rpc::limit_duration;

use crate::fixture::{Fixture, TIMEOUT, assert_refused, encode_increment};

fn create_write(key: &str) -> Body {
    Body::Write { keys: KeyList::new([key]).unwrap(), operations: encode_increment(0).into() }
}

fn create_change(principal: &str, change: PrincipalChange) -> Body {
    Body::Administer { principal: principal.to_owned(), changes: vec![change] }
}

fn sign_nonce(key: &SigningKey, nonce: &[u8; 16]) -> Bytes {
    key.sign_digest(&SignaturePurpose::Connection.compute_digest(nonce)).to_vec().into()
}

#[tokio::test]
async fn refuses_unauthorized_and_replayed_transactions_and_changes_nothing() -> Result<()> {
    let fixture = Fixture::start()?;
    let [admin, game, rival] = ["admin", "game", "rival"].map(|name| fixture.load_key(name));
    let create_transaction = || fixture.create_transaction(&game, create_write("game/gold"));
    let original = create_transaction().sign(&game).encoding;
    let receipt = fixture.submit_encoding(original.clone()).await?;
    fixture.submit_body(&rival, create_write("rival/gold")).await?;
    let removal = PrincipalChange::RemoveKey(rival.get_public_key());
    fixture.submit_body(&admin, create_change("rival", removal)).await?;
    let expected_state = fixture.read_state()?;

    assert_eq!(fixture.submit_encoding(original).await?, receipt);
    let self_promotion = create_change("game", PrincipalChange::Grant(Permission::Administer));
    let cases = [
        (&generate_signing_key(), create_write("game/gold"), "no principal"),
        (&rival, create_write("rival/gold"), "no principal"),
        (&game, create_write("rival/gold"), "rival/gold"),
        (&game, create_write("game"), "\"game\""),
        (&admin, create_write("game/gold"), "no write permission"),
        (&game, self_promotion, "no administer permission"),
    ];
    for (key, body, cause) in cases {
        assert_refused(fixture.submit_body(key, body).await, "unauthorized", cause);
    }
    let other_chain = Transaction { chain_id: ChainId([7; 8]), ..create_transaction() };
    let outdated = Transaction { valid_until_height: receipt.height, ..create_transaction() };
    let cases = [
        (other_chain.sign(&game), "unauthorized", "chain"),
        (create_transaction().sign(&rival), "unauthorized", "signature"),
        (create_transaction().leave_unsigned(), "unauthorized", "signature"),
        (outdated.sign(&game), "expired", "valid until"),
    ];
    for (transaction, code, cause) in cases {
        assert_refused(fixture.submit_encoding(transaction.encoding).await, code, cause);
    }
    assert_eq!(fixture.read_state()?, expected_state);
    Ok(())
}

#[tokio::test]
async fn refuses_a_commit_by_another_executor() -> Result<()> {
    let fixture = Fixture::start()?;
    let assignment = fixture.delegate_keys("game", &["game/gold"]).await?;
    let key = fixture.load_key("other-executor");
    let (executor, address) = ("other".to_owned(), "127.0.0.1:1".to_owned());
    let registration = Body::Register(leasehold_protocol::Registration {
        public_address: None,
        executor,
        address,
        capacity: 1,
        capacity_bytes: u64::MAX,
        predecessor: None,
        region: None,
        zone: None,
        utilization_percent: 0,
        versions: leasehold_protocol::VersionRange::SUPPORTED,
        first_lease: None,
        is_draining: false,
    });
    let encoding = fixture.create_transaction(&key, registration).sign(&key).encoding;
    let receipt = fixture.submit_encoding(encoding).await?;
    let Effect::Registered { lease: own_lease, .. } = receipt.result? else {
        bail!("expected a lease");
    };
    // It would be valid from the delegation's own executor.
    let mut records = RecordSet::default();
    records.push_value(None);
    let mut delta = Vec::new();
    leasehold_protocol::DeltaEncoder::default().encode_delta(&records, &records, &mut delta);
    let checkpoint = Checkpoint {
        delegation: assignment.number,
        base_sequence: Sequence(0),
        transaction_count: 0,
        last_tick: 0,
        program_status: None,
        slots: Vec::new(),
        model: None,
        checksum: truncate_checksum(records.compute_checksum()),
        ending: Some(Ending::Finished { result: Bytes::new() }),
        delta: delta.into(),
        key_changes: None,
    };
    // A later height would renew `own_lease`, and only the feed would then report the refusal.
    let reference_height = receipt.height;
    let sign_commit = |lease| {
        let checkpoints = vec![checkpoint.clone()];
        let commit = Commit {
            lease,
            reference_height,
            is_draining: false,
            intake_limit: 0,
            commit_lag_ms: 0,
            confirms_allowances: false,
            checkpoints,
            utilization_percent: 0,
        };
        fixture.create_transaction(&key, Body::Commit(commit)).sign(&key)
    };

    let cases = [
        (assignment.lease, assignment.lease, "unauthorized", "signature"),
        (own_lease, assignment.lease, "unauthorized", "lease"),
        (own_lease, own_lease, "stale_delegation", "delegation 1"),
    ];
    for (lease, named_lease, code, cause) in cases {
        let mut connection = fixture.connect_to_leader().await?;
        let (proof, after_height) = (sign_nonce(&key, &connection.nonce), reference_height);
        let transaction = sign_commit(named_lease).encoding;
        let attempt = async {
            let request = LedgerRequest::FollowLease { id: 1, lease, after_height, proof };
            connection.send_request(&request).await?;
            let request = LedgerRequest::Commit { id: 2, transaction, is_renewal: true };
            connection.send_request(&request).await?;
            loop {
                connection.receive_response().await?;
            }
        };
        assert_refused(limit_duration::<()>(TIMEOUT, attempt).await, code, cause);
    }
    let write = fixture.submit_body(&fixture.load_key("game"), create_write("game/gold")).await;
    assert_refused(write, "delegated", "game/gold");
    Ok(())
}

#[tokio::test]
async fn serves_operations_only_to_an_administrator_that_signs_the_nonce() -> Result<()> {
    let fixture = Fixture::start()?;
    let [admin, game] = ["admin", "game"].map(|name| fixture.load_key(name));
    let request_backup = async |key: &SigningKey, signer, other_nonce: Option<[u8; 16]>| {
        let mut connection = fixture.connect_to_leader().await?;
        let proof = sign_nonce(signer, &other_nonce.unwrap_or(connection.nonce));
        let (key, operation) = (key.get_public_key(), NodeOperation::Backup);
        connection.send_request(&LedgerRequest::Operate { id: 1, key, proof, operation }).await
    };
    assert_refused(request_backup(&game, &game, None).await, "unauthorized", "administrator");
    assert_refused(request_backup(&admin, &game, None).await, "unauthorized", "signature");
    assert_refused(
        request_backup(&admin, &admin, Some([0; 16])).await,
        "unauthorized",
        "signature",
    );
    let response = request_backup(&admin, &admin, None).await?;
    assert!(matches!(response, LedgerResponse::BackupChunk { .. }), "{response:?}");
    Ok(())
}
