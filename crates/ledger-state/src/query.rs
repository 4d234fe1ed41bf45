//! Answers queries from one state, so that every answer is as of one height.

use leasehold_protocol::limits::{ECHO_BYTES, MAX_BATCH_DELEGATIONS, MAX_RECORDS};
use leasehold_protocol::{
    Answer, DelegationNumber, Error, LeaseId, PrincipalId, PublicKey, Query, check_limit,
};

use crate::listing::clamp_limit;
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
        let mut answer = self.compute_answer(query, viewer)?;
        match &mut answer {
            Answer::Delegations(infos) => {
                infos.iter_mut().flatten().for_each(|info| self.filter_info(info, viewer));
            }
            Answer::DelegationPage { delegations, .. } => {
                delegations.iter_mut().for_each(|info| self.filter_info(info, viewer));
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
            Query::StalledDelegations(numbers) => {
                check_limit("the number of delegations", numbers.len(), MAX_BATCH_DELEGATIONS)?;
                Answer::Delegations(Vec::new())
            }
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
            Query::Leases(ids) => self.list_leases(ids.as_deref())?,
            Query::Receipt(id) => Answer::Receipt(self.find_receipt(id)),
            Query::Principals(key) => self.list_principals(key.as_ref()),
            Query::Quotas => Answer::Quotas(self.get_quota_report()),
            Query::Group(id) => Answer::Group(self.report_group(*id)),
            Query::Groups => Answer::Groups(self.iterate_groups().collect()),
            Query::Programs(owner) => Answer::Programs(self.list_programs(*owner)),
            &Query::ModulePart { owner, hash, offset, length } => Answer::ModulePart(
                self.read_module_range(owner, hash, offset as usize, length as usize)?,
            ),
            Query::Echo(bytes) => {
                check_limit("the echo's size in bytes", bytes.len(), ECHO_BYTES)?;
                Answer::Echo(bytes.clone())
            }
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
        check_limit("the number of delegations", numbers.len(), MAX_BATCH_DELEGATIONS)?;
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

    fn list_leases(&self, ids: Option<&[LeaseId]>) -> Result<Answer, Error> {
        let Some(ids) = ids else {
            return Ok(Answer::Leases(self.iterate_leases().map(|l| l.info.clone()).collect()));
        };
        check_limit("the number of leases", ids.len(), MAX_BATCH_DELEGATIONS)?;
        let leases = ids.iter().filter_map(|&id| self.find_lease(id));
        Ok(Answer::Leases(leases.map(|lease| lease.info.clone()).collect()))
    }

    fn list_principals(&self, key: Option<&PublicKey>) -> Answer {
        let Some(key) = key else {
            return Answer::Principals(self.principals.iterate_rows().cloned().collect());
        };
        let row = self.find_principal(key).and_then(|id| self.principals.get_row(id.0.into()));
        Answer::Principals(row.map(|shared| shared.row.clone()).into_iter().collect())
    }
}
