//! Deployed programs. Each principal has its own, and pays for them. The ledger never runs one.

use bytes::Bytes;
use leasehold_protocol::limits::MODULE_PART_BYTES;
use leasehold_protocol::wire::decode_value;
use leasehold_protocol::{Effect, Error, PrincipalId, ProgramHash, ProgramInfo, check_limit};

use super::PendingBlock;
use crate::State;
use crate::delegation::Delegation;
use crate::state::encode_owner;
use crate::usage::ChargedMap;

/// Each one that is in use costs an executor a compilation and an instance.
const MAX_PROGRAMS_PER_PRINCIPAL: usize = 256;

fn encode_part_key(owner: PrincipalId, hash: ProgramHash, index: u8) -> Vec<u8> {
    [&encode_owner(owner)[..], &hash.0, &[index]].concat()
}

/// Returns the start of the program's entries in `Maps::program_users`.
fn get_user_prefix(owner: PrincipalId, hash: ProgramHash) -> [u64; 2] {
    [owner.0.into(), hash.truncate()]
}

impl Delegation {
    /// Returns the entry in `Maps::program_users` of a delegation that has a program.
    pub(super) fn get_program_entry(&self) -> Option<[u64; 3]> {
        let [owner, hash] = get_user_prefix(self.lineage.owner, self.terms.program?.hash);
        Some([owner, hash, self.get_number().0])
    }
}

impl State {
    pub(crate) fn read_module_part(
        &self,
        owner: PrincipalId,
        hash: ProgramHash,
        index: u8,
    ) -> Result<Bytes, Error> {
        let part = self.maps.programs.get_decoded(&encode_part_key(owner, hash, index));
        part.ok_or_else(|| Error::NotFound(format!("program {hash} of principal {owner}")))
    }

    pub(crate) fn list_programs(&self, owner: PrincipalId) -> Vec<ProgramInfo> {
        let prefix = encode_owner(owner);
        let mut programs: Vec<ProgramInfo> = Vec::new();
        for (key, part) in self.maps.programs.iterate_from(&prefix) {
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
}

impl PendingBlock {
    /// Deploying a program again changes nothing.
    pub(super) fn apply_deploy_program(
        &mut self,
        owner: PrincipalId,
        module: &[u8],
    ) -> Result<Effect, Error> {
        let hash = ProgramHash::compute(module);
        if self.state.read_module_part(owner, hash, 0).is_ok() {
            return Ok(Effect::Done);
        }
        if self.checks_quotas {
            let program_count = self.state.list_programs(owner).len() + 1;
            let subject = "the principal's number of programs";
            check_limit(subject, program_count, MAX_PROGRAMS_PER_PRINCIPAL)?;
        }
        // The last part is shorter than the others, which tells a reader that it is the last.
        let (parts, last_part) = module.as_chunks::<MODULE_PART_BYTES>();
        for (index, part) in (0..).zip(parts.iter().map(|part| &part[..]).chain([last_part])) {
            let key = encode_part_key(owner, hash, index);
            self.state.insert_charged(&ChargedMap::PROGRAMS, &key, &Bytes::copy_from_slice(part));
        }
        Ok(Effect::Done)
    }

    pub(super) fn apply_remove_program(
        &mut self,
        owner: PrincipalId,
        hash: ProgramHash,
    ) -> Result<Effect, Error> {
        self.state.read_module_part(owner, hash, 0)?;
        let prefix = get_user_prefix(owner, hash);
        let first_user = self.state.maps.program_users.iterate_tuples::<3>(&prefix).next();
        if let Some([.., number]) = first_user.filter(|entry| entry.starts_with(&prefix)) {
            return Err(Error::Invalid(format!(
                "program {hash} cannot be removed while delegation {number} is active or resumable"
            )));
        }
        for key in (0..).map(|index| encode_part_key(owner, hash, index)) {
            if self.state.maps.programs.get_value(&key).is_none() {
                break;
            }
            self.state.remove_charged(&ChargedMap::PROGRAMS, &key);
        }
        Ok(Effect::Done)
    }
}
