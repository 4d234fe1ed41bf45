//! Migrates a state of format version 1.
//!
//! Nodes migrate at different heights, and then replay blocks of version 2. They reach one state
//! because migrating and replaying commute: a replayed block has its original effects, and writes
//! only such new state as this module derives.

mod layouts;

use std::io::{self, Read};

use leasehold_protocol as protocol;
use leasehold_protocol::StateHash;
use leasehold_protocol::wire::{decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::frames::read_frames;
use super::{
    Pages, SECTION_DELEGATIONS, SECTION_LEASES, SECTION_PRINCIPALS, check_hash, decode_rows,
    insert_rows, read_header, to_io_error,
};
use crate::State;
use crate::state::{Maps, NameEntry, StoredReceipt};
use crate::store::{ByteMap, Digest, compute_digest};

pub(super) const VERSION: u8 = 1;
const MAP_COUNT: usize = 14;

enum Elements {
    Pages(Pages),
    Principals(Vec<layouts::PrincipalInfo>),
    Leases(Vec<layouts::Lease>),
    Delegations(Vec<layouts::Delegation>),
}

/// In the order of their sections.
fn list_maps(maps: &mut Maps) -> [&mut ByteMap; MAP_COUNT] {
    [
        &mut maps.records,
        &mut maps.latest_numbers,
        &mut maps.names,
        &mut maps.archive,
        &mut maps.lease_delegations,
        &mut maps.owner_delegations,
        &mut maps.revocations,
        &mut maps.outcomes,
        &mut maps.owner_outcomes,
        &mut maps.receipts,
        &mut maps.tasks,
        &mut maps.principal_keys,
        &mut maps.principal_names,
        &mut maps.cordons,
    ]
}

pub(super) fn read_state(input: &mut impl Read) -> io::Result<State> {
    let (chain, header, hash): (layouts::Chain, layouts::Header, StateHash) = read_header(input)?;
    let mut state = State::new(chain.into(), header.into());
    let mut pages: [Pages; MAP_COUNT] = Default::default();
    let mut table_digests = [0; 3];
    let decode_elements = |section, input: &[u8]| match section {
        SECTION_PRINCIPALS => decode_rows(input).map(Elements::Principals),
        SECTION_LEASES => decode_rows(input).map(Elements::Leases),
        SECTION_DELEGATIONS => decode_rows(input).map(Elements::Delegations),
        _ => Pages::decode(section, MAP_COUNT, input).map(Elements::Pages),
    };
    read_frames(input, decode_elements, |elements| {
        let [principals, leases, delegations] = &mut table_digests;
        match elements {
            Elements::Pages(more) => pages[more.map_index].append_pages(more),
            Elements::Principals(rows) => {
                *principals = add_digests(*principals, &rows, compute_digest);
                insert_rows(&mut state.principals, rows.into_iter().map(Into::into));
            }
            Elements::Leases(rows) => {
                *leases = add_digests(*leases, &rows, compute_digest);
                insert_rows(&mut state.leases, rows.into_iter().map(Into::into));
            }
            Elements::Delegations(rows) => {
                *delegations =
                    add_digests(*delegations, &rows, layouts::Delegation::compute_digest);
                insert_rows(&mut state.delegations, rows.into_iter().map(Into::into));
            }
        }
        Ok(())
    })?;
    for (map, pages) in list_maps(&mut state.maps).into_iter().zip(pages) {
        *map = pages.into_map()?;
    }
    check_hash(compute_hash(&header, table_digests, &state.maps), hash)?;

    convert_values::<layouts::NameEntry, NameEntry>(&mut state.maps.names)?;
    convert_values::<layouts::DelegationInfo, protocol::DelegationInfo>(&mut state.maps.archive)?;
    convert_values::<layouts::OutcomeEntry, protocol::OutcomeEntry>(&mut state.maps.outcomes)?;
    convert_values::<protocol::Receipt, StoredReceipt>(&mut state.maps.receipts)?;
    count_lease_bytes(&mut state)?;
    state.header.last_dropped_cursor = state.get_oldest_outcome_cursor().saturating_sub(1);
    state.header.last_unattributed_cursor = state.header.last_dropped_cursor;
    state.version_1_hash = Some(hash);
    Ok(state.recount_usage())
}

/// Returns the hash of a genesis state in version 1, unless it has a setting that is newer.
pub(crate) fn compute_genesis_hash(state: &State) -> Option<StateHash> {
    let current = state.header.parameters;
    let parameters = layouts::Parameters {
        budget: current.budget,
        lease_ttl_blocks: current.lease_ttl_blocks,
        max_leases: current.max_leases,
        max_checkpoint_interval_s: current.max_checkpoint_interval_s,
    };
    let principals = state.principals.iterate_rows().map(|info| {
        let protocol::Principal { name, keys, permissions, .. } = info.principal.clone();
        layouts::PrincipalInfo { id: info.id, name, keys, permissions }
    });
    let principals: Vec<_> = principals.collect();
    let converted = principals.iter().cloned().map(protocol::PrincipalInfo::from);
    let is_lossless =
        current == parameters.into() && converted.eq(state.principals.iterate_rows().cloned());
    let header = layouts::Header {
        parameters,
        height: state.get_height(),
        last_delegation_number: 0,
        last_lease_id: 0,
        last_outcome_cursor: 0,
    };
    let table_digests = [add_digests(0, &principals, compute_digest), 0, 0];
    is_lossless.then(|| compute_hash(&header, table_digests, &state.maps))
}

fn compute_hash(header: &layouts::Header, table_digests: [Digest; 3], maps: &Maps) -> StateHash {
    let map_digests = list_maps(&mut maps.clone()).map(|map| map.get_digest());
    StateHash(compute_digest(&(header, table_digests, map_digests)).to_le_bytes())
}

fn add_digests<R>(sum: Digest, rows: &[R], compute: impl Fn(&R) -> Digest) -> Digest {
    rows.iter().map(compute).fold(sum, Digest::wrapping_add)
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
    map: &mut ByteMap,
) -> io::Result<()> {
    for (key, old) in map.clone().iterate_from(&[]) {
        let new = encode_value(&New::from(decode_value(old).map_err(to_io_error)?));
        if new != old {
            map.insert(key, &new);
        }
    }
    Ok(())
}
