//! The checks of a transaction that need no record or delegation.

use leasehold_protocol::limits::{
    BLOCK_TIME, ITEMS_PER_WRITE, MAX_BATCH_DELEGATES, MAX_BATCH_DELEGATIONS,
    MAX_COMMIT_VALIDITY_BLOCKS, MAX_DURATION_BLOCKS, MAX_MODULE_BYTES, MAX_NAME_BYTES,
    MAX_PREFIXES, MAX_RECOVERY_TIMEOUT, MAX_VALIDITY_BLOCKS, MAX_WEIGHT,
};
use leasehold_protocol::{
    Body, Delegate, DelegationNumber, Error, Height, KeyList, LeaseId, NumberSelection, Permission,
    Placement, Principal, PrincipalId, PublicKey, SignedTransaction, Transaction,
    UnreachableReport, UnreachableRevoke, check_limit,
};

use crate::State;

impl State {
    /// Checks a submitted transaction for the next block, except for its signature, and returns its
    /// signer. Call `find_receipt` first: a transaction that took effect may no longer pass.
    pub fn check_transaction(&self, signed: &SignedTransaction) -> Result<PrincipalId, Error> {
        self.check_envelope(signed, self.get_height() + 1)?;
        self.check_request(&signed.transaction)
    }

    pub(crate) fn check_envelope(
        &self,
        signed: &SignedTransaction,
        height: Height,
    ) -> Result<(), Error> {
        let Transaction { chain_id, valid_until_height, .. } = signed.transaction;
        if chain_id != self.get_chain_id() {
            return Err(Error::Unauthorized(format!(
                "the transaction is for chain {chain_id}, not {}",
                self.get_chain_id()
            )));
        }
        if valid_until_height < height {
            return Err(Error::Expired { valid_until_height, height: height - 1 });
        }
        let max_blocks = match signed.transaction.body {
            Body::Commit(_) if self.get_rules().extends_commit_validity => {
                MAX_COMMIT_VALIDITY_BLOCKS
            }
            _ => MAX_VALIDITY_BLOCKS,
        };
        if valid_until_height - height > max_blocks {
            return Err(Error::Invalid(format!(
                "valid_until_height {valid_until_height} is more than {max_blocks} blocks \
                 above height {height}"
            )));
        }
        let budget = &self.get_parameters().budget;
        let write_count = budget.count_writes(signed.get_footprint());
        let limit = budget.get_max_transaction_writes();
        check_limit("the transaction's cost in writes", write_count as usize, limit as usize)
    }

    pub(crate) fn check_request(&self, transaction: &Transaction) -> Result<PrincipalId, Error> {
        let Transaction { signer, body, .. } = transaction;
        let id = self
            .find_principal(signer)
            .ok_or_else(|| Error::Unauthorized(format!("key {signer} belongs to no principal")))?;
        check_role(self.get_principal(id), body)?;
        if let Some(lease) = body.get_signing_lease() {
            self.check_lease_key(lease, signer)?;
        }
        self.check_body(body)?;
        Ok(id)
    }

    fn check_lease_key(&self, lease: LeaseId, signer: &PublicKey) -> Result<(), Error> {
        if self.get_live_lease(lease)?.key == *signer {
            return Ok(());
        }
        Err(Error::Unauthorized(format!("key {signer} did not register lease {lease}")))
    }

    pub(crate) fn get_live_lease(&self, id: LeaseId) -> Result<&crate::Lease, Error> {
        self.find_lease(id).ok_or_else(|| match self.has_lease_ended(id) {
            true => Error::LeaseEnded(id),
            false => Error::NotFound(format!("lease {id}")),
        })
    }

    fn check_body(&self, body: &Body) -> Result<(), Error> {
        match body {
            Body::Write { keys, .. } => check_keys(keys),
            Body::Delegate(request) => self.check_delegate(request),
            Body::DelegateBatch(requests) => {
                check_delegate_batch(requests)?;
                requests.iter().try_for_each(|request| self.check_delegate(request))
            }
            Body::AddKeys(request) => {
                let id_bytes = request.request_id.len();
                check_limit("the size in bytes of the request_id", id_bytes, MAX_NAME_BYTES)?;
                check_keys(&request.keys)
            }
            Body::Extend(extensions) => {
                let end_height = extensions.iter().map(|&(_, height)| height).max();
                self.check_duration(
                    end_height.map_or(0, |end| end.0.saturating_sub(self.get_height().0)),
                )?;
                check_batch(extensions.iter().map(|&(number, _)| number))
            }
            Body::ReportUnreachable(UnreachableReport::Lease(_))
            | Body::RevokeUnreachable(UnreachableRevoke { numbers: None, .. }) => Ok(()),
            Body::ReportUnreachable(UnreachableReport::Delegations(numbers))
            | Body::RevokeUnreachable(UnreachableRevoke { numbers: Some(numbers), .. })
            | Body::Revoke(numbers)
            | Body::ReplaceProgram { delegations: numbers, .. }
            | Body::DeclineRecoveries { numbers, .. }
            | Body::RevertUnreachable { numbers, .. }
            | Body::Close(numbers) => check_batch(numbers.iter().copied()),
            Body::RevokeRange { first, last, kept, .. } => check_range(*first, *last, kept),
            Body::WithdrawRevokes(withdrawal) => match &withdrawal.selection {
                NumberSelection::List(numbers) => check_batch(numbers.iter().copied()),
                NumberSelection::Range(range) => check_range(range.first, range.last, &range.kept),
            },
            Body::Resume { delegations, placement, program_change } => {
                self.check_fuel(program_change.fuel_limit)?;
                self.check_placement(placement)?;
                check_batch(delegations.iter().copied())
            }
            Body::Reconfigure { changes, .. } => {
                check_positive("the number of changes", changes.len() as u64)?;
                check_limit("the number of changes", changes.len(), ITEMS_PER_WRITE as usize)
            }
            Body::Commit(commit) => {
                check_limit("utilization_percent", commit.utilization_percent.into(), 100)?;
                check_batch(commit.checkpoints.iter().map(|checkpoint| checkpoint.delegation))
            }
            Body::Register(leasehold_protocol::Registration {
                executor,
                address,
                capacity,
                region,
                zone,
                public_address,
                utilization_percent,
                ..
            }) => {
                check_limit("utilization_percent", (*utilization_percent).into(), 100)?;
                region.iter().try_for_each(|name| check_name("region", name))?;
                zone.iter().try_for_each(|name| check_name("zone", name))?;
                check_name("executor name", executor)?;
                check_name("executor address", address)?;
                public_address.iter().try_for_each(|text| check_name("public address", text))?;
                check_positive("capacity", (*capacity).into())
            }
            Body::Administer { principal, .. } => check_name("principal name", principal),
            Body::RetireNames { prefix } => check_name("name prefix", prefix),
            Body::Cordon { executor, .. } => check_name("executor name", executor),
            Body::SetQuota(_) | Body::PublishModel { .. } | Body::FinalizeUpgrade(_) => Ok(()),
            Body::DeployProgram(module) => {
                check_limit("the module's size in bytes", module.len(), MAX_MODULE_BYTES)
            }
            Body::RemoveProgram(_) => Ok(()),
            &Body::ResetSlot { slot, .. } => check_limit(
                "the slot index",
                slot.into(),
                leasehold_protocol::limits::MAX_SLOTS - 1,
            ),
            Body::RevokeLease(_) | Body::CloseSlots { .. } | Body::Expire(_) => Ok(()),
        }
    }

    fn check_delegate(&self, request: &Delegate) -> Result<(), Error> {
        self.check_placement(&request.placement)?;
        self.check_duration(request.duration_blocks)?;
        self.check_fuel(request.program.map(|program| program.fuel_limit))?;
        check_delegate_limits(request)
    }

    fn check_duration(&self, block_count: u64) -> Result<(), Error> {
        if block_count <= MAX_DURATION_BLOCKS || !self.get_rules().limits_duration {
            return Ok(());
        }
        let to_seconds = |blocks: u64| (BLOCK_TIME.as_secs_f64() * blocks as f64).round() as u64;
        Err(Error::TooLarge {
            subject: "a delegation lasts at most 7 days from now, so ask for less and extend it \
                      later: the duration in seconds"
                .to_owned(),
            size: to_seconds(block_count).max(to_seconds(MAX_DURATION_BLOCKS) + 1),
            limit: to_seconds(MAX_DURATION_BLOCKS),
        })
    }

    fn check_fuel(&self, fuel_limit: Option<u32>) -> Result<(), Error> {
        let Some(fuel) = fuel_limit else { return Ok(()) };
        check_positive("the fuel of a call", fuel.into())?;
        let subject = "the fuel of a call, which the chain's max_call_fuel bounds,";
        check_limit(subject, fuel as usize, self.get_parameters().max_call_fuel as usize)
    }

    fn check_placement(&self, placement: &Placement) -> Result<(), Error> {
        let max_leases = self.get_parameters().max_leases as usize;
        check_limit("the number of avoided leases", placement.avoid.len(), max_leases.max(1024))?;
        if let Some(region) = &placement.region {
            check_name("region", region)?;
            self.maps.executors.check_region(region)?;
        }
        match &placement.executor {
            Some(executor) => check_name("executor name", executor),
            None if placement.is_required => {
                Err(Error::Invalid("is_required is set, but no executor is named".to_owned()))
            }
            None => Ok(()),
        }
    }
}

fn check_role(principal: &Principal, body: &Body) -> Result<(), Error> {
    let permissions = &principal.permissions;
    let (is_allowed, permission) = match body {
        Body::Register(_)
        | Body::Commit(_)
        | Body::PublishModel { .. }
        | Body::RevokeUnreachable(_)
        | Body::RevokeRange { .. }
        | Body::RevertUnreachable { .. }
        | Body::WithdrawRevokes(_)
        | Body::DeclineRecoveries { .. }
        | Body::Reconfigure { .. } => (permissions.contains(&Permission::Execute), "execute"),
        Body::Administer { .. }
        | Body::Cordon { .. }
        | Body::SetQuota(_)
        | Body::FinalizeUpgrade(_) => (permissions.contains(&Permission::Administer), "administer"),
        Body::Write { .. }
        | Body::Delegate(_)
        | Body::DelegateBatch(_)
        | Body::AddKeys(_)
        | Body::Extend(_)
        | Body::Resume { .. }
        | Body::DeployProgram(_)
        | Body::ReplaceProgram { .. }
        | Body::ResetSlot { .. }
        | Body::RetireNames { .. } => {
            (permissions.iter().any(|held| matches!(held, Permission::Write(_))), "write")
        }
        // An owner whose permission was withdrawn can still hand its records back.
        Body::Revoke(_) | Body::RevokeLease(_) | Body::Close(_) | Body::CloseSlots { .. } => {
            return Ok(());
        }
        Body::ReportUnreachable(_) | Body::RemoveProgram(_) => return Ok(()),
        Body::Expire(_) => {
            return Err(Error::Unauthorized("only the block builder creates expiries".to_owned()));
        }
    };
    if is_allowed {
        return Ok(());
    }
    Err(Error::Unauthorized(format!(
        "principal {:?} has no {permission} permission",
        principal.name
    )))
}

/// The charge counts distinct keys, and all requests give their records the same version.
fn check_delegate_batch(requests: &[Delegate]) -> Result<(), Error> {
    check_positive("the number of requests in the batch", requests.len() as u64)?;
    check_limit("the number of requests in the batch", requests.len(), MAX_BATCH_DELEGATES)?;
    let lists = requests.iter().flat_map(|it| [&it.keys, &it.prefixes, &it.unlocked_keys]);
    let mut keys: Vec<_> = lists.flat_map(KeyList::iter).collect();
    keys.sort_unstable();
    match keys.array_windows().find(|[key, next]| key == next) {
        Some([key, _]) => Err(Error::Invalid(format!("the batch names {key:?} twice"))),
        None => Ok(()),
    }
}

fn check_delegate_limits(request: &Delegate) -> Result<(), Error> {
    check_name("delegation name", &request.name)?;
    check_positive(
        "the number of keys and prefixes",
        (request.keys.len() + request.prefixes.len()) as u64,
    )?;
    request.keys.check_distinct()?;
    check_limit("the number of prefixes", request.prefixes.len(), MAX_PREFIXES)?;
    check_limit("the number of private prefixes", request.private_prefixes.len(), MAX_PREFIXES)?;
    request.public.iter().try_for_each(|set| leasehold_protocol::PublicKeys::check_list(set))?;
    let mut prefixes: Vec<_> = request.prefixes.iter().collect();
    prefixes.sort_unstable();
    if let Some([outer, inner]) =
        prefixes.array_windows().find(|[outer, next]| next.starts_with(outer))
    {
        return Err(Error::Invalid(format!("the prefix {outer:?} includes the prefix {inner:?}")));
    }
    request.temporary.check_declaration(&request.prefixes)?;
    check_positive("duration_blocks", request.duration_blocks)?;
    check_limit(
        "the recovery timeout in milliseconds",
        request.recovery_timeout_ms.unwrap_or(0) as usize,
        MAX_RECOVERY_TIMEOUT.as_millis() as usize,
    )?;
    request.program.map_or(Ok(()), |program| program.check_limits())?;
    if !(1..=MAX_WEIGHT).contains(&request.weight) {
        let weight = request.weight;
        return Err(Error::Invalid(format!("weight is {weight}, outside 1..={MAX_WEIGHT}")));
    }
    Ok(())
}

fn check_keys(keys: &KeyList) -> Result<(), Error> {
    check_positive("the number of keys", keys.len() as u64)?;
    keys.check_distinct()
}

fn check_batch(numbers: impl ExactSizeIterator<Item = DelegationNumber>) -> Result<(), Error> {
    check_limit("the number of delegations", numbers.len(), MAX_BATCH_DELEGATIONS)?;
    let mut numbers: Vec<_> = numbers.collect();
    numbers.sort_unstable();
    match numbers.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(Error::Invalid(format!("delegation {} is listed twice", pair[0]))),
        None => Ok(()),
    }
}

fn check_range(
    first: DelegationNumber,
    last: DelegationNumber,
    kept: &[DelegationNumber],
) -> Result<(), Error> {
    check_limit("the number of kept delegations", kept.len(), MAX_BATCH_DELEGATIONS)?;
    if [&first]
        .into_iter()
        .chain(kept)
        .chain([&last])
        .is_sorted_by(|previous, next| previous < next)
    {
        return Ok(());
    }
    Err(Error::Invalid("first, the numbers in kept, and last must ascend strictly".to_owned()))
}

fn check_positive(subject: &str, value: u64) -> Result<(), Error> {
    if value > 0 { Ok(()) } else { Err(Error::Invalid(format!("{subject} must not be 0"))) }
}

pub(crate) fn check_name(subject: &str, name: &str) -> Result<(), Error> {
    if name.is_empty() {
        return Err(Error::Invalid(format!("the {subject} must not be empty")));
    }
    check_limit(&format!("the size in bytes of the {subject}"), name.len(), MAX_NAME_BYTES)
}
