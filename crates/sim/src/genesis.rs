//! The simulated chain: its keys, parameters and initial records.

use leasehold_ledger_state::State;
use leasehold_protocol::import::{ImportWriter, compute_hash};
use leasehold_protocol::{ChainId, Genesis, Parameters, Permission, Principal, SigningKey};

use crate::cluster::{CLIENTS, Cluster, EXECUTORS, ProcessIndex};

pub const CHAIN_ID: ChainId = ChainId(*b"simulate");
/// Each account has a balance record, and an item record that may be absent.
pub const ACCOUNT_COUNT: usize = 40;
pub const INITIAL_BALANCE: u64 = 100;
pub const ITEM_VALUE: &[u8] = b"sword";
/// Together they take 7 s on a link of 30 kB/s. Each is within the smallest budget's limit.
pub const BULK_RECORD_COUNT: usize = 8;
const BULK_RECORD_BYTES: usize = 26_000;

pub fn get_key(process: ProcessIndex) -> SigningKey {
    SigningKey::from_seed([process as u8; 32])
}

pub fn get_principal_name(process: ProcessIndex) -> String {
    format!("principal-{process}")
}

pub fn get_balance_key(account: usize) -> String {
    format!("balance/{account:02}")
}

pub fn get_item_key(account: usize) -> String {
    format!("item/{account:02}")
}

pub fn get_bulk_key(index: usize) -> String {
    format!("bulk/{index}")
}

pub fn has_initial_item(account: usize) -> bool {
    account.is_multiple_of(2)
}

pub fn create_genesis_state(cluster: &Cluster) -> State {
    let create_principal = |process| Principal {
        name: get_principal_name(process),
        keys: vec![get_key(process).get_public_key()],
        permissions: if EXECUTORS.contains(&process) {
            vec![Permission::Execute]
        } else {
            vec![Permission::Administer, Permission::Write(String::new())]
        },
    };
    let mut import = Vec::new();
    let mut write_import = || {
        let mut writer = ImportWriter::new(&mut import)?;
        for account in 0..ACCOUNT_COUNT {
            writer.write_record(&get_balance_key(account), &INITIAL_BALANCE.to_le_bytes())?;
        }
        for index in 0..BULK_RECORD_COUNT {
            writer.write_record(&get_bulk_key(index), &[index as u8; BULK_RECORD_BYTES])?;
        }
        for account in (0..ACCOUNT_COUNT).filter(|account| has_initial_item(*account)) {
            writer.write_record(&get_item_key(account), ITEM_VALUE)?;
        }
        compute_hash(&writer.finish()?[..])
    };
    let genesis = Genesis {
        chain_id: CHAIN_ID,
        parameters: Parameters { budget: cluster.budget, ..Parameters::default() },
        principals: CLIENTS.chain(cluster.executors.clone()).map(create_principal).collect(),
        import_hash: Some(write_import().expect("a vector accepts every write")),
    };
    let mut state =
        State::from_genesis(&genesis, Some(&mut &import[..])).expect("the genesis is valid");
    state.set_active_version(cluster.first_version);
    state
}

/// The clients are the first principals.
pub fn get_principal_id(client: ProcessIndex) -> leasehold_protocol::PrincipalId {
    leasehold_protocol::PrincipalId((client - CLIENTS.start) as u32)
}
