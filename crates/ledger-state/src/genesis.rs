//! The first state of a chain.

use std::io::{self, BufReader, Read};

use leasehold_protocol::import::read_records;
use leasehold_protocol::{Error, FileHash, Genesis, Permission, PrincipalChange};

use crate::State;
use crate::records::{encode_value_entry, pack_version};
use crate::snapshot::to_io_error;
use crate::state::{Chain, Header};
use crate::store::ByteMap;

const READ_BUFFER_BYTES: usize = 1 << 20;

impl State {
    /// `import` is the record file, which must be given exactly if `genesis` has its hash.
    pub fn from_genesis(genesis: &Genesis, import: Option<&mut dyn Read>) -> io::Result<Self> {
        let mut state = create_state(genesis).map_err(to_io_error)?;
        match (genesis.import_hash, import) {
            (None, None) => {}
            (Some(hash), Some(input)) => state.maps.records = import_records(input, hash)?,
            (Some(hash), None) => {
                return Err(to_io_error(format!("genesis needs the import file with hash {hash}")));
            }
            (None, Some(_)) => {
                return Err(to_io_error("an import file is given, but genesis has no import_hash"));
            }
        }
        Ok(state)
    }
}

fn create_state(genesis: &Genesis) -> Result<State, Error> {
    genesis.parameters.validate()?;
    let mut state = State::new(
        Chain { id: genesis.chain_id, start_height: 0 },
        Header {
            parameters: genesis.parameters,
            height: 0,
            last_delegation_number: 0,
            last_lease_id: 0,
            last_outcome_cursor: 0,
        },
    );
    for principal in &genesis.principals {
        let name = &principal.name;
        crate::admission::check_name("principal name", name)?;
        if state.maps.principal_names.get_value(name.as_bytes()).is_some() {
            return Err(Error::Invalid(format!("principal {name:?} is listed twice")));
        }
        let keys = principal.keys.iter().copied().map(PrincipalChange::AddKey);
        let permissions = principal.permissions.iter().cloned().map(PrincipalChange::Grant);
        let changed = state.change_principal(name, &keys.chain(permissions).collect::<Vec<_>>())?;
        state.store_principal(changed);
    }
    let has_administrator = genesis.principals.iter().any(|principal| {
        !principal.keys.is_empty() && principal.permissions.contains(&Permission::Administer)
    });
    if !has_administrator {
        return Err(Error::Invalid("genesis has no administrator with a key".to_owned()));
    }
    Ok(state)
}

fn import_records(input: &mut dyn Read, expected_hash: FileHash) -> io::Result<ByteMap> {
    let mut input = HashingReader { input, hasher: blake3::Hasher::new() };
    let mut records = ByteMap::default();
    let version = pack_version(0, 0);
    read_records(BufReader::with_capacity(READ_BUFFER_BYTES, &mut input), |key, value| {
        if records.get_value(key.as_bytes()).is_some() {
            return Err(to_io_error(format!("the import file lists key {key:?} twice")));
        }
        records.insert(key.as_bytes(), &encode_value_entry(&version, value));
        Ok(())
    })?;
    let hash = FileHash(input.hasher.finalize().into());
    if hash != expected_hash {
        return Err(to_io_error(format!(
            "the import file has hash {hash}, but genesis has import_hash {expected_hash}"
        )));
    }
    Ok(records)
}

struct HashingReader<'a> {
    input: &'a mut dyn Read,
    hasher: blake3::Hasher,
}

impl Read for HashingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}
