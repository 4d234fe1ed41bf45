//! The first state of a chain.

use std::io::{self, Cursor, Read, Seek, Write};
use std::sync::Arc;

use leasehold_protocol::{Error, Genesis, Height, Permission, PrincipalChange, UsageKind};

use crate::State;
use crate::import::{ImportTotals, read_sorted_pages};
use crate::records::RecordMap;
use crate::snapshot::migration::compute_genesis_hash;
use crate::snapshot::to_io_error;
use crate::state::{Chain, Header};
use crate::store::{LayeredMap, RecordStore, SharedPage};

impl State {
    /// As `import_genesis`, with the file, its sort and the store in memory.
    pub fn from_genesis(genesis: &Genesis, import: Option<&mut dyn Read>) -> io::Result<Self> {
        let read_file = |input: &mut dyn Read| {
            let mut contents = Vec::new();
            input.read_to_end(&mut contents).map(|_| Cursor::new(contents))
        };
        let mut import = import.map(read_file).transpose()?;
        Self::import_genesis(
            genesis,
            import.as_mut(),
            Cursor::new(Vec::new()),
            crate::create_memory_store,
        )
    }

    /// `import` is the record file, which must be given exactly if `genesis` has its hash.
    ///
    /// `create_store` gets the records in pages whose keys ascend, and must fail with any error
    /// among them. For an unsorted file its first call gets such an error. It is then called again,
    /// once the empty `scratch` has a copy of the file. The memory is bounded in both cases.
    pub fn import_genesis(
        genesis: &Genesis,
        import: Option<&mut (impl Read + Seek)>,
        scratch: impl Read + Write + Seek,
        mut create_store: impl FnMut(
            &mut dyn Iterator<Item = io::Result<SharedPage>>,
        ) -> io::Result<Arc<dyn RecordStore>>,
    ) -> io::Result<Self> {
        let mut state = create_state(genesis).map_err(to_io_error)?;
        let (store, totals) = match (genesis.import_hash, import) {
            (None, None) => (create_store(&mut std::iter::empty())?, ImportTotals::default()),
            (Some(hash), Some(input)) => {
                read_sorted_pages(input, Some(hash), scratch, create_store)?
            }
            (Some(hash), None) => {
                return Err(to_io_error(format!("genesis needs the import file with hash {hash}")));
            }
            (None, Some(_)) => {
                return Err(to_io_error("an import file is given, but genesis has no import_hash"));
            }
        };
        let layers = LayeredMap::new(store, totals.digest, totals.record_count);
        state.maps.records = RecordMap::new(layers, Default::default());
        state.add_charges(UsageKind::Records, [(None, totals.charged_bytes)], 1);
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
