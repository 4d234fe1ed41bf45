//! Answers queries from one state, so that every answer is as of one height.

use leasehold_protocol::limits::{
    MAX_BATCH_DELEGATIONS, MAX_DELEGATION_BYTES, MAX_KEY_BYTES, MAX_RECORD_BYTES, MAX_RECORDS,
};
use leasehold_protocol::{
    Answer, DelegationNumber, Error, LeaseId, PrincipalId, PublicKey, Query, check_limit,
};

use crate::listing::{MAX_PAGE_BYTES, clamp_limit};
use crate::{Listing, State, Viewer};

/// The delegations or outcomes of one page.
const MAX_PAGE_ENTRIES: usize = 1024;
/// At most 64 MiB, as the largest read of records is. A full batch of 64-key delegations fits.
const MAX_ANSWER_KEYS: usize = 64 * MAX_BATCH_DELEGATIONS;

impl State {
    /// Withholds nothing, so a client's query needs [`answer_viewer`](Self::answer_viewer).
    pub fn answer_query(&self, query: &Query) -> Result<Answer, Error> {
        self.answer_viewer(query, Viewer::Unrestricted)
    }

    /// A listing can take long, so a server uses [`Listing`].
    pub fn answer_viewer(&self, query: &Query, viewer: Viewer<'_>) -> Result<Answer, Error> {
        query.check_fields()?;
        let mut answer = self.compute_answer(query, viewer)?;
        match &mut answer {
            Answer::Delegations(infos) => {
                infos.iter_mut().flatten().for_each(|info| self.filter_info(info, viewer));
            }
            Answer::DelegationPage { delegations, .. } => {
                delegations.iter_mut().for_each(|info| self.filter_info(info, viewer));
            }
            Answer::Outcomes { entries, .. } => {
                entries.iter_mut().for_each(|entry| self.filter_outcome(entry, viewer));
            }
            _ => {}
        }
        Ok(answer)
    }

    fn compute_answer(&self, query: &Query, viewer: Viewer<'_>) -> Result<Answer, Error> {
        Ok(match query {
            Query::Records(keys) => Answer::Records(self.read_records(keys, viewer)),
            Query::ListRecords { prefix, after, limit } => {
                let mut listing = Listing::new(prefix, after.as_deref(), *limit)?;
                loop {
                    if let Some(page) = listing.scan_slice(self, viewer)? {
                        break page;
                    }
                }
            }
            Query::Delegations { numbers, with_keys } => {
                self.find_delegations(numbers, *with_keys)?
            }
            &Query::UnreachableDelegation(number) => self.find_delegations(&[number], false)?,
            Query::StalledDelegations(_) => Answer::Delegations(Vec::new()),
            Query::DelegationByName { owner, name } => {
                let origin = self.find_name(*owner, name).map(|entry| entry.origin);
                let number = origin.map(|origin| self.find_latest_number(origin));
                Answer::Delegations(vec![number.and_then(|number| self.find_info(number, true))])
            }
            Query::DelegationByKey(key) => {
                let holder = self.find_visible_holder(key, viewer);
                Answer::Delegations(vec![holder.and_then(|number| self.find_info(number, false))])
            }
            Query::DelegationByOrigin(origin) => {
                Answer::Delegations(vec![self.find_info(self.find_latest_number(*origin), false)])
            }
            Query::ListDelegations { owner, after, limit } => {
                self.list_delegations(*owner, *after, clamp_limit(*limit, MAX_PAGE_ENTRIES)?)
            }
            Query::Checkpoint(number) => {
                let max_bytes = self.get_parameters().budget.get_max_delegation_bytes();
                Answer::Checkpoint(self.find_delegation(*number).map(|row| {
                    self.filter_checkpoint(row, row.to_committed_state(max_bytes), viewer)
                }))
            }
            &Query::Addition { delegation, addition } => {
                Answer::Addition(self.get_addition_status(delegation, addition)?)
            }
            Query::Outcomes { owner, after_cursor, limit } => {
                self.list_outcomes(*owner, *after_cursor, clamp_limit(*limit, MAX_PAGE_ENTRIES)?)?
            }
            Query::Leases(ids) => self.list_leases(ids.as_deref()),
            Query::Receipt(id) => Answer::Receipt(self.find_receipt(id)),
            Query::Principals(key) => self.list_principals(key.as_ref()),
            Query::Quotas => Answer::Quotas(self.get_quota_report()),
            Query::Group(id) => Answer::Group(self.report_group(*id)),
            Query::Groups => Answer::Groups(self.iterate_groups().collect()),
            Query::Programs(owner) => Answer::Programs(self.list_programs(*owner)),
            &Query::ModulePart { owner, hash, offset, length } => Answer::ModulePart(
                self.read_module_range(owner, hash, offset as usize, length as usize)?,
            ),
            Query::Echo(bytes) => Answer::Echo(bytes.clone()),
            Query::History(_) | Query::Recording(_) => {
                return Err(leasehold_protocol::create_no_archive_error(&[]));
            }
            Query::Parameters => Answer::Parameters(*self.get_parameters()),
        })
    }

    fn find_delegations(
        &self,
        numbers: &[DelegationNumber],
        with_keys: bool,
    ) -> Result<Answer, Error> {
        // This precedes the answer, which can copy a delegation's keys for each mention of it.
        let rows = numbers.iter().filter(|_| with_keys).filter_map(|&it| self.find_delegation(it));
        let key_count = rows.map(|row| row.lineage.count_keys().min(MAX_RECORDS)).sum();
        check_limit("the number of keys in the answer", key_count, MAX_ANSWER_KEYS)?;
        Ok(Answer::Delegations(numbers.iter().map(|&it| self.find_info(it, with_keys)).collect()))
    }

    fn list_delegations(
        &self,
        owner: PrincipalId,
        after: Option<DelegationNumber>,
        limit: usize,
    ) -> Answer {
        let numbers = self.maps.indexes.iterate_owned(owner, after.unwrap_or(DelegationNumber(0)));
        let mut numbers = numbers.skip_while(|&number| Some(number) == after);
        let infos = numbers
            .by_ref()
            .take(limit)
            .map(|number| self.find_info(number, false).expect("a listed delegation exists"));
        Answer::DelegationPage { delegations: infos.collect(), has_more: numbers.next().is_some() }
    }

    fn list_leases(&self, ids: Option<&[LeaseId]>) -> Answer {
        let Some(ids) = ids else {
            return Answer::Leases(self.iterate_leases().map(|l| l.info.clone()).collect());
        };
        let leases = ids.iter().filter_map(|&id| self.find_lease(id));
        Answer::Leases(leases.map(|lease| lease.info.clone()).collect())
    }

    fn list_principals(&self, key: Option<&PublicKey>) -> Answer {
        let Some(key) = key else {
            return Answer::Principals(self.principals.iterate_rows().cloned().collect());
        };
        let row = self.find_principal(key).and_then(|id| self.principals.get_row(id.0.into()));
        Answer::Principals(row.map(|shared| shared.row.clone()).into_iter().collect())
    }
}

/// Returns about the greatest size of the answer to `query`, without reading any state.
pub fn estimate_max_answer_bytes(query: &Query) -> usize {
    const MAX_ANSWER_BYTES: usize = MAX_RECORDS * MAX_RECORD_BYTES;
    const INFO_BYTES: usize = 16 * 1024;
    const KEY_LIST_BYTES: usize = MAX_RECORDS * MAX_KEY_BYTES;
    const ENTRY_BYTES: usize = 1024;
    let count_entries = |limit: &u32| MAX_PAGE_ENTRIES.min(*limit as usize);
    let byte_count = match query {
        Query::Records(keys) => keys.len() * MAX_RECORD_BYTES,
        // A scan holds the store's pages whatever its limit.
        Query::ListRecords { .. } => MAX_PAGE_BYTES + MAX_RECORD_BYTES,
        Query::Delegations { numbers, with_keys } => {
            numbers.len() * (INFO_BYTES + usize::from(*with_keys) * KEY_LIST_BYTES)
        }
        Query::DelegationByName { .. } => INFO_BYTES + KEY_LIST_BYTES,
        Query::ListDelegations { limit, .. } => count_entries(limit) * INFO_BYTES,
        Query::Checkpoint(_) => MAX_DELEGATION_BYTES + KEY_LIST_BYTES,
        Query::Outcomes { limit, .. } => count_entries(limit) * ENTRY_BYTES,
        Query::Leases(Some(ids)) => ids.len() * ENTRY_BYTES,
        // These copy a whole table, which only administrators and executors can grow.
        Query::Leases(None) | Query::Principals(None) | Query::Quotas | Query::Groups => {
            MAX_PAGE_BYTES
        }
        Query::DelegationByOrigin(_)
        | Query::DelegationByKey(_)
        | Query::UnreachableDelegation(_)
        | Query::StalledDelegations(_)
        | Query::Receipt(_)
        | Query::Principals(Some(_))
        | Query::Parameters
        | Query::Group(_)
        | Query::Programs(_)
        | Query::ModulePart { .. }
        | Query::Addition { .. }
        | Query::Echo(_) => INFO_BYTES,
        // An archive's readers have their own limits.
        Query::History(_) | Query::Recording(_) => 0,
    };
    byte_count.min(MAX_ANSWER_BYTES)
}
