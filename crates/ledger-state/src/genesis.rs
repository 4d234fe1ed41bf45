//! The first state of a chain.

use std::io::{self, BufReader, Read};

use leasehold_protocol::import::read_records;
use leasehold_protocol::{Error, FileHash, Genesis, Height, Permission, PrincipalChange};

use crate::State;
use crate::records::{encode_value_header, pack_version};
use crate::snapshot::migration::compute_genesis_hash;
use crate::snapshot::to_io_error;
use crate::state::{Chain, Header};
use crate::store::{ByteMap, Digest, Page};

const READ_BUFFER_BYTES: usize = 1 << 20;

impl State {
    /// `import` is the record file, which must be given exactly if `genesis` has its hash.
    pub fn from_genesis(genesis: &Genesis, import: Option<&mut dyn Read>) -> io::Result<Self> {
        let mut state = create_state(genesis).map_err(to_io_error)?;
        match (genesis.import_hash, import) {
            (None, None) => {}
            (Some(hash), Some(input)) => state.maps.records = import_records(input, hash)?.into(),
            (Some(hash), None) => {
                return Err(to_io_error(format!("genesis needs the import file with hash {hash}")));
            }
            (None, Some(_)) => {
                return Err(to_io_error("an import file is given, but genesis has no import_hash"));
            }
        }
        let state = state.recount_usage();
        Ok(Self { recorded_hash: compute_genesis_hash(&state), ..state })
    }
}

fn create_state(genesis: &Genesis) -> Result<State, Error> {
    genesis.parameters.validate()?;
    let mut state = State::new(
        Chain { id: genesis.chain_id, start_height: Height(0) },
        Header::new(genesis.parameters),
    );
    for principal in &genesis.principals {
        let name = &principal.name;
        crate::admission::check_name("principal name", name)?;
        if state.find_named_principal(name).is_some() {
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

/// Fails if a node would refuse the import file. Needs as much memory as its records.
pub fn check_import(input: impl Read) -> io::Result<()> {
    load_records(input).map(drop)
}

fn load_records(input: impl Read) -> io::Result<Loader> {
    let mut loader = Loader::Ascending(Vec::new());
    let header = encode_value_header(pack_version(Height(0), 0), None);
    read_records(BufReader::with_capacity(READ_BUFFER_BYTES, input), |key, value| {
        match loader.add_entry(key.as_bytes(), &header, value) {
            true => Ok(()),
            false => Err(to_io_error(format!("the import file lists key {key:?} twice"))),
        }
    })?;
    Ok(loader)
}

fn import_records(input: &mut dyn Read, expected_hash: FileHash) -> io::Result<ByteMap> {
    let mut input = HashingReader { input, hasher: blake3::Hasher::new() };
    let mut loader = load_records(&mut input)?;
    let hash = FileHash(input.hasher.finalize().into());
    if hash != expected_hash {
        return Err(to_io_error(format!(
            "the import file has hash {hash}, but genesis has import_hash {expected_hash}"
        )));
    }
    Ok(loader.take_map())
}

/// Fills pages directly for as long as the keys ascend.
enum Loader {
    Ascending(Vec<Page>),
    Unordered(ByteMap),
}

impl Loader {
    /// Returns whether `key` is new.
    fn add_entry(&mut self, key: &[u8], header: &[u8], value: &[u8]) -> bool {
        match self {
            Self::Ascending(pages) if pages.last().is_none_or(|last| last.get_last_key() < key) => {
                while !pages.last_mut().is_some_and(|last| last.try_push(key, &[header, value])) {
                    pages.push(Page::default());
                }
                true
            }
            Self::Ascending(_) => {
                *self = Self::Unordered(self.take_map());
                self.add_entry(key, header, value)
            }
            Self::Unordered(map) => {
                let entry_count = map.len();
                map.set_values([(key, Some((header, value)))]);
                map.len() > entry_count
            }
        }
    }

    fn take_map(&mut self) -> ByteMap {
        match self {
            Self::Ascending(pages) => {
                let digest = pages.iter().map(Page::compute_digest).fold(0, Digest::wrapping_add);
                ByteMap::from_pages(std::mem::take(pages), digest).expect("the keys ascend")
            }
            Self::Unordered(map) => std::mem::take(map),
        }
    }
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
