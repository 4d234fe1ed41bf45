//! Migrates the states of earlier format versions, each through the next version.
//!
//! Nodes migrate at different heights, and then replay the blocks of earlier versions. They reach
//! one state because migrating and replaying commute: a replayed block has its original effects,
//! and writes only such new state as this module derives.

mod version_1;
mod version_2;

use std::io::{self, Read};

use leasehold_protocol as protocol;
use leasehold_protocol::wire::{decode_value, encode_value};
use leasehold_protocol::{Error, PrincipalInfo, StateHash};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::frames::read_frames;
use super::sharing::{RowDecoder, SharedParts};
use super::{Elements, Pages, check_hash, insert_rows, read_header, to_io_error};
use crate::State;
use crate::delegation::Delegation;
use crate::store::{Digest, MapRef, compute_digest};
use crate::tables::Maps;
use crate::tables::names::NameEntry;
use crate::tables::receipts::StoredReceipt;

/// The sums of the old digests of the principals, the leases and the delegations.
type TableDigests = [Digest; 3];

pub(super) fn read_version_1(input: &mut impl Read) -> io::Result<State> {
    let (chain, header, hash): (_, version_1::Header, StateHash) = read_header(input)?;
    let mut state = State::new(chain, version_2::Header::from(header).into());
    let convert_row = |row: version_1::Delegation| Ok((row.compute_digest(), row.into()));
    let digests =
        read_sections::<version_1::Lease, _>(input, &mut state, version_1::MAP_NAMES, convert_row)?;
    check_hash(compute_version_1_hash(&header, digests, &state), hash)?;

    let maps = &mut state.maps;
    convert_values::<version_1::NameEntry, version_2::NameEntry>(maps, "names")?;
    convert_values::<version_1::DelegationInfo, version_2::DelegationInfo>(maps, "archive")?;
    convert_values::<protocol::Receipt, version_2::StoredReceipt>(maps, "receipts")?;
    count_lease_bytes(&mut state)?;
    state.header.last_dropped_cursor = state.get_oldest_outcome_cursor().saturating_sub(1);
    state.header.last_unattributed_cursor = state.header.last_dropped_cursor;
    migrate_version_2(state, hash)
}

pub(super) fn read_version_2(input: &mut impl Read) -> io::Result<State> {
    let (chain, header, hash): (_, version_2::Header, StateHash) = read_header(input)?;
    let mut state = State::new(chain, header.into());
    let mut decoder = RowDecoder::default();
    let convert_row = |(row, parts): (version_2::Delegation, SharedParts<version_2::Lineage>)| {
        let (lineage, contents) = decoder.load_parts(parts)?;
        Ok((row.compute_digest(&lineage, &contents), row.into_current(&lineage, contents)))
    };
    let digests = read_sections::<version_2::Lease, _>(
        input,
        &mut state,
        &version_2::MAP_NAMES,
        convert_row,
    )?;
    check_hash(compute_version_2_hash(&header, digests, &state), hash)?;
    migrate_version_2(state, hash)
}

/// `state` has current rows, and the maps of version 2. Derives what that version lacks.
fn migrate_version_2(mut state: State, hash: StateHash) -> io::Result<State> {
    let maps = &mut state.maps;
    convert_values::<version_2::NameEntry, NameEntry>(maps, "names")?;
    convert_values::<version_2::DelegationInfo, protocol::DelegationInfo>(maps, "archive")?;
    convert_values::<version_2::StoredReceipt, StoredReceipt>(maps, "receipts")?;
    convert_values::<version_2::GroupInfo, protocol::GroupInfo>(maps, "groups")?;
    maps.indexes.separate_revoked();
    for row in state.delegations.iterate_rows().filter(|row| row.is_active() && row.is_protected())
    {
        state.leases.update_row(row.assignment.lease.0, |lease| lease.protected_count += 1);
    }
    state.recorded_hash = Some(hash);
    Ok(state.recount_usage())
}

/// Fills the tables of `state` with converted rows, and its maps with unconverted values.
/// `convert_row` also returns a delegation's old digest.
fn read_sections<L, D>(
    input: &mut impl Read,
    state: &mut State,
    names: &[&str],
    mut convert_row: impl FnMut(D) -> Result<(Digest, Delegation), Error>,
) -> io::Result<TableDigests>
where
    L: Serialize + DeserializeOwned + Into<version_2::Lease> + Send + 'static,
    D: DeserializeOwned + Send + 'static,
{
    let mut pages: Vec<_> = names.iter().map(|_| Pages::default()).collect();
    let (mut lease_digest, mut delegation_digest): (Digest, Digest) = (0, 0);
    let map_count = names.len();
    let decode_elements = move |section, input: &[u8]| {
        Elements::<PrincipalInfo, L, D>::decode(section, map_count, input)
    };
    read_frames(input, decode_elements, |elements| {
        match elements {
            Elements::Pages(more) => pages[more.map_index].append_pages(more),
            Elements::Principals(rows) => insert_rows(&mut state.principals, rows),
            Elements::Leases(rows) => {
                lease_digest =
                    rows.iter().map(compute_digest).fold(lease_digest, Digest::wrapping_add);
                insert_rows(&mut state.leases, rows.into_iter().map(|row| row.into().into()));
            }
            Elements::Delegations(rows) => {
                for row in rows {
                    let (digest, row) = convert_row(row)?;
                    delegation_digest = delegation_digest.wrapping_add(digest);
                    insert_rows(&mut state.delegations, [row]);
                }
            }
        }
        Ok(())
    })?;
    for (name, pages) in names.iter().zip(pages) {
        state.maps.set_raw_map(name, pages.into_map()?);
    }
    Ok([state.principals.get_digest(), lease_digest, delegation_digest])
}

/// Returns the hash of a genesis state in the oldest version that has all of its settings, or
/// `None` if that is the current one.
pub(crate) fn compute_genesis_hash(state: &State) -> Option<StateHash> {
    let parameters = version_2::Parameters::from(state.header.parameters);
    if state.header.parameters != parameters.into() {
        return None;
    }
    let header = version_1::Header {
        parameters: parameters.into(),
        height: state.get_height(),
        last_delegation_number: 0,
        last_lease_id: 0,
        last_outcome_cursor: 0,
    };
    let digests = [state.principals.get_digest(), 0, 0];
    if parameters == header.parameters.into() {
        return Some(compute_version_1_hash(&header, digests, state));
    }
    let header = version_2::Header {
        parameters,
        usage: state.header.usage,
        max_state_bytes: parameters.max_state_bytes,
        default_quota_bytes: parameters.default_quota_bytes,
        ..header.into()
    };
    Some(compute_version_2_hash(&header, digests, state))
}

fn compute_version_1_hash(
    header: &version_1::Header,
    tables: TableDigests,
    state: &State,
) -> StateHash {
    let maps = version_1::MAP_NAMES.map(|name| get_map_digest(state, name));
    StateHash(compute_digest(&(header, tables, maps)).to_le_bytes())
}

fn compute_version_2_hash(
    header: &version_2::Header,
    tables: TableDigests,
    state: &State,
) -> StateHash {
    let maps = version_2::MAP_NAMES.map(|name| get_map_digest(state, name));
    StateHash(compute_digest(&(header, tables, &maps[..])).to_le_bytes())
}

fn get_map_digest(state: &State, name: &str) -> Digest {
    get_map(&state.maps, name).get_digest()
}

fn get_map<'a>(maps: &'a Maps, name: &str) -> MapRef<'a> {
    maps.list_maps().into_iter().find(|map| map.0 == name).expect("no map is removed").1
}

fn count_lease_bytes(state: &mut State) -> io::Result<()> {
    for row in state.delegations.iterate_rows().filter(|row| row.is_active()) {
        let id = row.assignment.lease;
        state.find_lease(id).ok_or_else(|| to_io_error(format!("lease {id} is missing")))?;
        state.leases.update_row(id.0, |lease| lease.info.byte_count += row.get_value_bytes());
    }
    Ok(())
}

fn convert_values<Old: DeserializeOwned, New: From<Old> + Serialize>(
    maps: &mut Maps,
    name: &str,
) -> io::Result<()> {
    for page in get_map(&maps.clone(), name).iterate_pages() {
        for (key, old) in (0..page.len()).map(|index| page.get_entry(index)) {
            let new = encode_value(&New::from(decode_value(old).map_err(to_io_error)?));
            if new != old {
                maps.insert_raw_entry(name, key, &new);
            }
        }
    }
    Ok(())
}
