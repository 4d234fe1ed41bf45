//! Which principal may register an executor's name. Placements and cordons select by that name.
//!
//! A principal with `execute` owns its own name, and that name with a number appended, as a host's
//! processes have them. Any other name belongs to the first principal that registers it.

use leasehold_protocol::{Error, LeaseId, Permission, PrincipalId, check_limit};

use crate::State;
use crate::store::{ByteMap, define_map_set};

pub(crate) const MAX_REGIONS: usize = 1024;

define_map_set! {
    struct Executors {
        /// Name to [`Registration`].
        executor_names: ByteMap,
        /// The set of cordoned names.
        cordons: ByteMap,
        /// The set of regions in which an executor has ever registered.
        regions: ByteMap,
    }
}

/// Beyond this many names per possible lease, a new name replaces its principal's least recent one.
const NAMES_PER_LEASE: usize = 4;

/// A name's last registration.
type Registration = (PrincipalId, LeaseId);

impl Executors {
    /// Tells a mistyped region from one whose executors are down, whose delegations run elsewhere.
    pub fn check_region(&self, name: &str) -> Result<(), Error> {
        match self.regions.get_value(name.as_bytes()) {
            Some(_) => Ok(()),
            None => Err(Error::NotFound(format!("an executor with the region {name:?}"))),
        }
    }

    pub fn check_region_count(&self, name: &str) -> Result<(), Error> {
        let region_count = self.regions.len() + usize::from(self.check_region(name).is_err());
        check_limit("the number of regions", region_count, MAX_REGIONS)
    }

    pub fn count_regions(&self) -> usize {
        self.regions.len()
    }

    pub fn insert_region(&mut self, name: &str) {
        self.regions.insert(name.as_bytes(), &[]);
    }

    pub fn is_cordoned(&self, name: &str) -> bool {
        self.cordons.get_value(name.as_bytes()).is_some()
    }

    pub fn set_cordon(&mut self, name: &str, is_cordoned: bool) {
        match is_cordoned {
            true => self.cordons.insert(name.as_bytes(), &[]),
            false => self.cordons.remove(name.as_bytes()),
        }
    }
}

impl State {
    /// Records that `signer` registers `lease` under `name`, unless another principal owns it.
    pub(crate) fn claim_executor_name(
        &mut self,
        name: &str,
        signer: PrincipalId,
        lease: LeaseId,
    ) -> Result<(), Error> {
        self.check_executor_name(name, signer)?;
        self.record_executor_name(name, signer, lease);
        Ok(())
    }

    fn check_executor_name(&self, name: &str, signer: PrincipalId) -> Result<(), Error> {
        let exact = self.find_named_principal(name);
        if exact == Some(signer) {
            return Ok(());
        }
        let host = name
            .rsplit_once('-')
            .filter(|(_, number)| number.parse::<u16>().is_ok())
            .and_then(|(host, _)| self.find_named_principal(host));
        let registration =
            self.maps.executors.executor_names.get_decoded::<Registration>(name.as_bytes());
        let previous = registration.map(|(principal, _)| principal);
        let live = self.iterate_leases().find(|lease| lease.info.executor == name);
        // If principals `a` and `a-1` exist, `a` may use the name `a-1` until the other does.
        let candidates =
            [exact.filter(|_| exact == previous), host, exact, live.map(|l| l.principal), previous];
        match candidates.into_iter().flatten().find(|&id| self.may_execute(id)) {
            Some(owner) if owner != signer => Err(Error::Unauthorized(format!(
                "the executor name {name:?} belongs to principal {:?}; use the name {:?}, or one \
                 that no other principal has",
                self.get_principal(owner).name,
                self.get_principal(signer).name
            ))),
            _ => Ok(()),
        }
    }

    fn record_executor_name(&mut self, name: &str, signer: PrincipalId, lease: LeaseId) {
        let max_count = NAMES_PER_LEASE * self.get_parameters().max_leases as usize;
        let names = &mut self.maps.executors.executor_names;
        if names.len() >= max_count && names.get_value(name.as_bytes()).is_none() {
            let own_names = names.iterate_from(&[]).filter_map(|(name, value)| {
                let (principal, lease): Registration = ByteMap::decode_stored(value);
                (principal == signer).then_some((lease, name))
            });
            if let Some(oldest) = own_names.min().map(|(_, name)| name.to_vec()) {
                names.remove(&oldest);
            }
        }
        names.insert_encoded(name.as_bytes(), &(signer, lease));
    }

    /// A principal that cannot register loses its names.
    fn may_execute(&self, id: PrincipalId) -> bool {
        let principal = self.get_principal(id);
        !principal.keys.is_empty() && principal.permissions.contains(&Permission::Execute)
    }
}
