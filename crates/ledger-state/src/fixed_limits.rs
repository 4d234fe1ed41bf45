//! The chain's limits on counts, at which a request is refused until an operator removes something.

use leasehold_protocol::PrincipalInfo;

use crate::State;
use crate::generation::MAX_GENERATION;
use crate::tables::executors::MAX_REGIONS;

/// Each one that is in use costs an executor a compilation and an instance.
pub(crate) const MAX_PROGRAMS_PER_PRINCIPAL: usize = 256;
/// A change of keys sends all of them to every lease.
pub(crate) const MAX_PRINCIPAL_KEYS: usize = 2048;
/// A write checks each key against each permission.
pub(crate) const MAX_PERMISSIONS: usize = 256;

/// Returns each limit's name, its use and its value. A principal's limit has the greatest use.
pub fn list_fixed_limits(state: &State) -> [(&'static str, u64, u64); 6] {
    let find_max = |count: &dyn Fn(&PrincipalInfo) -> usize| {
        state.principals.iterate_rows().map(count).max().unwrap_or(0)
    };
    let program_count = find_max(&|info| state.list_programs(info.id).len());
    [
        ("leases", state.leases.len(), state.get_parameters().max_leases as usize),
        ("regions", state.maps.executors.count_regions(), MAX_REGIONS),
        ("restores", state.get_generation() as usize, MAX_GENERATION as usize),
        ("principal_programs", program_count, MAX_PROGRAMS_PER_PRINCIPAL),
        ("principal_keys", find_max(&|info| info.principal.keys.len()), MAX_PRINCIPAL_KEYS),
        (
            "principal_permissions",
            find_max(&|info| info.principal.permissions.len()),
            MAX_PERMISSIONS,
        ),
    ]
    .map(|(name, used, limit)| (name, used as u64, limit as u64))
}
