//! Pins the snapshot format. A type that a map stores with `insert_encoded` belongs here.

use leasehold_formats::Format;
use leasehold_protocol::import::{ImportWriter, compute_hash};
use leasehold_protocol::{
    ChainId, DelegationInfo, Genesis, OutcomeEntry, Parameters, Permission, Principal, PublicKey,
};

use super::*;
use crate::state::{Chain, Header};
use crate::tables::Maps;
use crate::tables::names::NameEntry;
use crate::tables::receipts::StoredReceipt;
use crate::tables::tasks::Task;
use crate::usage::Account;

/// Shows the framing, the pages, the encoding of a record, and the state hash.
fn encode_first_state() -> io::Result<Vec<u8>> {
    let mut writer = ImportWriter::new(Vec::new())?;
    writer.write_record("key", b"value")?;
    let import = writer.finish()?;
    let (keys, permissions) = (vec![PublicKey([7; 32])], vec![Permission::Administer]);
    let genesis = Genesis {
        chain_id: ChainId([1; 8]),
        parameters: Parameters::default(),
        principals: vec![Principal { name: "admin".to_owned(), keys, permissions }],
        import_hash: Some(compute_hash(&import[..])?),
    };
    let mut snapshot = Vec::new();
    State::from_genesis(&genesis, Some(&mut &import[..]))?.write_snapshot(&mut snapshot)?;
    Ok(snapshot)
}

#[test]
fn state_format_is_pinned() {
    let names: Vec<_> = Maps::default().list_maps().into_iter().map(|(name, _)| name).collect();
    Format::new("state", VERSION)
        .add_sample("first state", encode_first_state().unwrap())
        .add_text("maps", names.join(" "))
        .add_text("tasks", format!("{:?}", Task::ALL))
        .add_type::<(Chain, Header, StateHash)>("header")
        .add_type::<PrincipalInfo>("principal")
        .add_type::<Lease>("lease")
        .add_type::<(Delegation, SharedParts)>("delegation")
        .add_type::<Account>("accounts")
        .add_type::<DelegationInfo>("archive")
        .add_type::<leasehold_protocol::GroupInfo>("groups")
        .add_type::<NameEntry>("names")
        .add_type::<crate::payments::HeldCredit>("held_credits")
        .add_type::<Vec<crate::payments::PendingPayments>>("pending_payments")
        .add_type::<crate::payments::AdditionRequest>("addition_history")
        .add_type::<OutcomeEntry>("outcomes")
        .add_type::<StoredReceipt>("receipts")
        .allow_appended_variants()
        .assert_pinned();
}
