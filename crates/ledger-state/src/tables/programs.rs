//! The modules of deployed programs, and the delegations that need them.

use bytes::Bytes;
use leasehold_protocol::limits::MODULE_PART_BYTES;
use leasehold_protocol::wire::decode_value;
use leasehold_protocol::{Error, PrincipalId, ProgramHash, ProgramInfo, UsageKind};

use crate::State;
use crate::delegation::Delegation;
use crate::store::{ByteMap, define_map_set};
use crate::usage::{ChargedMap, encode_owner, measure_owned};

define_map_set! {
    struct Programs {
        /// `encode_part_key` to that part of the module.
        programs: ByteMap,
        /// The set of `(owner, truncated program hash, number)` of active and resumable delegations.
        program_users: ByteMap,
    }
}

const PROGRAMS: ChargedMap = ChargedMap {
    kind: UsageKind::Records,
    select: |state| &mut state.maps.programs.programs,
    measure: measure_owned,
};
pub const CHARGED_MAPS: &[ChargedMap] = &[PROGRAMS];

fn encode_part_key(owner: PrincipalId, hash: ProgramHash, index: u8) -> Vec<u8> {
    [&encode_owner(owner)[..], &hash.0, &[index]].concat()
}

/// During an upgrade, a delegation needs both programs.
fn iterate_user_entries(row: &Delegation) -> impl Iterator<Item = [u64; 3]> {
    let hashes = [row.terms.program.map(|program| program.hash), row.terms.upgrade.previous];
    let to_entry =
        |hash: ProgramHash| [row.lineage.owner.0.into(), hash.truncate(), row.get_number().0];
    hashes.into_iter().flatten().map(to_entry)
}

impl Programs {
    /// Does nothing if the delegation has no program.
    pub fn insert_user(&mut self, row: &Delegation) {
        iterate_user_entries(row).for_each(|entry| self.program_users.insert_tuple(&entry));
    }

    pub fn remove_user(&mut self, row: &Delegation) {
        iterate_user_entries(row).for_each(|entry| self.program_users.remove_tuple(&entry));
    }
}

impl State {
    pub(crate) fn read_module_part(
        &self,
        owner: PrincipalId,
        hash: ProgramHash,
        index: u8,
    ) -> Result<Bytes, Error> {
        let part = self.maps.programs.programs.get_decoded(&encode_part_key(owner, hash, index));
        part.ok_or_else(|| Error::NotFound(format!("program {hash} of principal {owner}")))
    }

    /// The range ends with the part that contains `offset` at the latest.
    pub(crate) fn read_module_range(
        &self,
        owner: PrincipalId,
        hash: ProgramHash,
        offset: usize,
        length: usize,
    ) -> Result<Bytes, Error> {
        let index = u8::try_from(offset / MODULE_PART_BYTES).unwrap_or(u8::MAX);
        let part = self.read_module_part(owner, hash, index)?;
        let start = part.len().min(offset % MODULE_PART_BYTES);
        Ok(part.slice(start..start + length.min(part.len() - start)))
    }

    pub fn iterate_programs(&self) -> impl Iterator<Item = (PrincipalId, ProgramInfo)> {
        let owners = self.principals.iterate_rows().map(|principal| principal.id);
        owners.flat_map(|owner| self.list_programs(owner).into_iter().map(move |it| (owner, it)))
    }

    pub(crate) fn list_programs(&self, owner: PrincipalId) -> Vec<ProgramInfo> {
        let prefix = encode_owner(owner);
        let mut programs: Vec<ProgramInfo> = Vec::new();
        for (key, part) in self.maps.programs.programs.iterate_from(&prefix) {
            let Some(&hash) = key.strip_prefix(&prefix).and_then(<[u8]>::first_chunk) else {
                break;
            };
            if key.last() == Some(&0) {
                programs.push(ProgramInfo { hash: ProgramHash(hash), byte_count: 0 });
            }
            let part_bytes = decode_value::<&[u8]>(part).map_or(0, <[u8]>::len);
            programs.last_mut().expect("part 0 comes first").byte_count += part_bytes as u32;
        }
        programs
    }

    pub(crate) fn insert_program(&mut self, owner: PrincipalId, hash: ProgramHash, module: &[u8]) {
        // The last part is shorter than the others, which tells a reader that it is the last.
        let (parts, last_part) = module.as_chunks::<MODULE_PART_BYTES>();
        for (index, part) in (0..).zip(parts.iter().map(|part| &part[..]).chain([last_part])) {
            let key = encode_part_key(owner, hash, index);
            self.insert_charged(&PROGRAMS, &key, &Bytes::copy_from_slice(part));
        }
    }

    /// Fails while a delegation needs the program.
    pub(crate) fn remove_program(
        &mut self,
        owner: PrincipalId,
        hash: ProgramHash,
    ) -> Result<(), Error> {
        let prefix = [owner.0.into(), hash.truncate()];
        let first_user = self.maps.programs.program_users.iterate_tuples::<3>(&prefix).next();
        if let Some([.., number]) = first_user.filter(|entry| entry.starts_with(&prefix)) {
            return Err(Error::Invalid(format!(
                "program {hash} cannot be removed while delegation {number} is active or resumable"
            )));
        }
        let key_prefix = [&encode_owner(owner)[..], &hash.0].concat();
        self.remove_charged_range(&PROGRAMS, &key_prefix, usize::MAX);
        Ok(())
    }
}
