//! Pins the snapshot format. A type that a map stores with `insert_encoded` belongs here.

use leasehold_formats::Format;
use leasehold_protocol::import::{ImportWriter, compute_hash};
use leasehold_protocol::{
    Block, BlockVersion, ChainId, DelegationInfo, Genesis, OutcomeEntry, Parameters, Permission,
    Principal, PublicKey,
};

use super::*;
use crate::tables::Maps;
use crate::tables::names::NameEntry;
use crate::tables::receipts::StoredReceipt;
use crate::tables::tasks::Task;
use crate::usage::Account;

/// Shows the framing, the pages, the encoding of a record, and the state hash.
fn create_first_state() -> io::Result<State> {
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
    State::from_genesis(&genesis, Some(&mut &import[..]))
}

fn encode_state(state: &State) -> Vec<u8> {
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

#[test]
fn state_format_is_pinned() {
    let first_state = create_first_state().unwrap();
    // The released sample is the result of an empty block of version 6.
    let block = Block { version: BlockVersion::Six, ..first_state.begin_block().finish(0).1 };
    let mut format = Format::new("state", VERSION)
        .add_sample("first state", encode_state(&first_state))
        .add_sample("second state", encode_state(&first_state.apply_block(&block).unwrap().0));
    for (name, _) in Maps::default().list_maps() {
        format = format.add_name("map", name);
    }
    for (index, task) in Task::ALL.iter().enumerate() {
        format = format.add_name("task", format!("{index:02} {task:?}"));
    }
    add_stored_types(format).allow_appended_variants().assert_pinned();
    add_stored_types(Format::new("state", 3)).assert_reads_released();
}

#[test]
fn rows_format_is_pinned() {
    use crate::packed_version::pack_version;
    use crate::records::RecordWrite;
    let mut state = create_first_state().unwrap();
    let version = pack_version(state.get_height(), 0);
    let writes = [("key", None), ("other", Some(&b"value"[..]))];
    state.store_records(&writes.map(|(key, value)| RecordWrite {
        key,
        value,
        version,
        payer: None,
    }));
    let (mut rows, mut transfer) = (Vec::new(), Vec::new());
    state.write_rows(StoreId(7), &mut rows).unwrap();
    state.write_transfer(&mut transfer).unwrap();
    // The tables that precede these bytes belong to the format `state`.
    let remove_tables = |bytes: &[u8]| {
        let mut rest = &bytes[rows::MAGIC.len() + MAGIC.len() + 1..];
        frames::copy_frames(&mut rest, &mut io::sink()).unwrap();
        [&bytes[..rows::MAGIC.len()], rest].concat()
    };
    Format::new("rows", rows::MAGIC[7])
        .add_sample("restart point", remove_tables(&rows))
        .add_sample("transfer", remove_tables(&transfer))
        .assert_pinned();
}

#[test]
fn maps_have_distinct_names_and_sections() {
    let maps = Maps::default();
    let names = std::collections::BTreeSet::from_iter(maps.list_maps().iter().map(|map| map.0));
    assert_eq!(names.len(), maps.list_maps().len());
    assert!(names.len() <= SECTION_HEADER.into());
}

fn add_stored_types(format: Format) -> Format {
    format
        .add_type::<(Chain, Header, StateHash)>("header")
        .add_type::<PrincipalInfo>("principal")
        .add_type::<Lease>("lease")
        .add_type::<(Delegation, SharedParts)>("delegation")
        .add_type::<Account>("accounts")
        .add_type::<Vec<(Option<leasehold_protocol::PrincipalId>, crate::allowances::Claim)>>(
            "lease_claims",
        )
        .add_type::<DelegationInfo>("archive")
        .add_type::<leasehold_protocol::GroupInfo>("groups")
        .add_type::<NameEntry>("names")
        .add_type::<crate::payments::HeldCredit>("held_credits")
        .add_type::<Vec<crate::payments::PendingPayments>>("pending_payments")
        .add_type::<crate::payments::AdditionRequest>("addition_history")
        .add_type::<OutcomeEntry>("outcomes")
        .add_type::<StoredReceipt>("receipts")
        .add_type::<crate::tables::recoveries::Recovery>("recoveries")
}
