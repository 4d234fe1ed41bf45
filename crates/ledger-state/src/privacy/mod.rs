//! Who may read the private records of a delegation, until its name has an outcome.
//!
//! A key is private while the [`Privacy`] of the delegation that holds it says so. Several
//! delegations may therefore share a prefix, and none hides another's records. An absent key that
//! nobody holds is also withheld under a private prefix, or it would show which keys are held.
//!
//! Invariant: no output for a viewer depends on a key or a value that is hidden from it. Every read
//! and watch of a record passes through [`State::redact_view`].

mod abandoned;
mod temporary;
mod transactions;
mod withholding;

use leasehold_protocol::{
    AbandonCause, Access, CommittedState, Continuation, DelegationInfo, DelegationNumber, End,
    Error, KeyIdentity, KeyList, KeySet, KeyTable, Outcome, OutcomeEntry, Permission, Principal,
    PrincipalId, Privacy, PublicKeys, RecordIndex, RecordSet, Records, SlotGeneration, SlotIndex,
    Token, decode_operations,
};

use self::temporary::hides_ended_recording;
use crate::State;
use crate::delegation::Delegation;
use crate::prefixes::encode_prefix;
use crate::records::{RecordView, collect_records};
use crate::store::{ByteMap, define_map_set};
use crate::tables::tasks::Task;

/// Replaces a program's text, which may quote a record.
const PRIVATE_TEXT: &str = "the text is private";
/// No key has this byte.
const LIST_ENTRY: [u8; 1] = [0xfc];

define_map_set! {
    struct PrivatePrefixes {
        /// `encode_prefix` to the number of names without an outcome that have declared it.
        /// `LIST_ENTRY` counts the lists of public keys in the same way.
        /// It also has the entries of [`withholding`], whose names are still counted, and those of
        /// [`temporary`].
        private_prefixes: ByteMap,
    }
}

/// For whom a state is read.
#[derive(Clone, Copy)]
pub enum Viewer<'a> {
    Anonymous,
    /// An administrator, or the node itself.
    Unrestricted,
    Principal(PrincipalId, &'a Principal),
    /// The holder of a player's or an observer's token. `None` reads all records of the name.
    Holder {
        origin: DelegationNumber,
        readable: Option<&'a KeySet>,
        /// See `Access::find_reset`.
        reset: Option<(SlotIndex, SlotGeneration)>,
    },
}

impl Viewer<'_> {
    /// Whether it may read all private records of the name of `origin`, also after its end.
    fn reads_name(self, owner: PrincipalId, origin: DelegationNumber) -> bool {
        match self {
            Self::Anonymous => false,
            Self::Unrestricted => true,
            Self::Principal(id, _) => id == owner,
            Self::Holder { origin: held, readable, .. } => held == origin && readable.is_none(),
        }
    }

    /// Whether this viewer's slot was another player's, and it has not opened that as of `row`.
    pub(crate) fn has_unopened_slot(self, row: &Delegation) -> bool {
        let Self::Holder { reset: Some((slot, _)), .. } = self else { return false };
        self.has_later_generation(row) || row.unopened_slots.unbounded_shr(slot.into()) & 1 == 1
    }

    fn has_later_generation(self, row: &Delegation) -> bool {
        matches!(self, Self::Holder { reset: Some((slot, generation)), .. }
            if row.terms.slot_generations.get_generation(slot) < generation)
    }

    /// Whether `row` was succeeded before this viewer took its slot from another player. An open may
    /// be in no checkpoint, so `unopened_slots` would withhold a rollback's state from a holder.
    fn follows_delegation(self, row: &Delegation) -> bool {
        row.end.as_ref().is_some_and(|end| end.continuation.get_successor().is_some())
            && self.has_later_generation(row)
    }
}

impl Delegation {
    pub(crate) fn get_privacy(&self) -> Privacy<'_> {
        let (private_prefixes, table) = (&self.lineage.private_prefixes, &self.lineage.table);
        Privacy { private_prefixes, public: &self.public, table }
    }

    /// Whether any key is private while it holds that.
    pub(crate) fn has_private_keys(&self) -> bool {
        !self.lineage.private_prefixes.is_empty() || self.public != PublicKeys::All
    }
}

impl PrivatePrefixes {
    /// `step` is 1 for a new name, and -1 for its outcome.
    pub fn count_declaration(&mut self, row: &Delegation, step: i64) {
        let list_entry = row.public.get_list().map(|_| LIST_ENTRY.to_vec());
        for key in row.lineage.private_prefixes.iter().map(encode_prefix).chain(list_entry) {
            match self.private_prefixes.get_decoded(&key).unwrap_or(0) + step {
                0 => self.private_prefixes.remove(&key),
                count => self.private_prefixes.insert_encoded(&key, &count),
            }
        }
    }

    /// A prefix sorts after all keys under it. One that does not begin `key` shows how long the
    /// next candidate can be, so each search shortens it.
    fn covers_key(&self, key: &str) -> bool {
        let mut start = key.as_bytes().to_vec();
        while let Some((entry, _)) = self.private_prefixes.iterate_from(&start).next() {
            let length = std::iter::zip(entry, key.as_bytes()).take_while(|(a, b)| a == b).count();
            if length == entry.len() - 1 || length == 0 {
                return length > 0;
            }
            start = encode_prefix(&key.as_bytes()[..length]);
        }
        false
    }
}

/// Whether `viewer` holds a token of the name of `row` whose `readable` has `key`.
fn is_readable_by_token(row: &Delegation, key: &str, viewer: Viewer<'_>) -> bool {
    matches!(viewer, Viewer::Holder { origin, readable: Some(readable), .. }
        if origin == row.assignment.origin && readable.contains(key))
}

impl State {
    /// If false, every viewer reads the same records.
    pub fn has_private_records(&self) -> bool {
        self.has_private_names() || self.maps.tasks.has_task(Task::Settle)
    }

    /// If false, [`Self::withholds_record`] is false for every key.
    pub(crate) fn has_private_names(&self) -> bool {
        self.maps.private.private_prefixes.len() > 0
    }

    /// The caller has verified the signature of `token`. One that gives no right, because its
    /// signer was withdrawn, its slot closed or its time is over, is anonymous.
    pub fn find_viewer<'a>(&'a self, token: Option<&'a Token>) -> Viewer<'a> {
        let token = token.filter(|token| self.get_height() <= token.valid_until_height);
        let Some((token, id)) = token.and_then(|it| Some((it, self.find_principal(&it.signer)?)))
        else {
            return Viewer::Anonymous;
        };
        let origin = match token.access {
            Access::Reader => return self.get_principal_viewer(id),
            Access::Owner { .. } | Access::DelayedObserver { .. } => return Viewer::Anonymous,
            Access::Writer { origin, .. } | Access::Observer { origin } => origin,
        };
        // A watch may still be delivering the last blocks of an archived delegation.
        let is_valid = (self.find_info(self.find_latest_number(origin), false))
            .is_some_and(|info| info.owner == id && token.access.check_slot(&info.terms).is_ok());
        let readable = token.access.get_scope().and_then(|scope| scope.readable.as_ref());
        let reset = token.access.find_reset();
        if is_valid { Viewer::Holder { origin, readable, reset } } else { Viewer::Anonymous }
    }

    pub(crate) fn get_principal_viewer(&self, id: PrincipalId) -> Viewer<'_> {
        let principal = self.get_principal(id);
        match principal.permissions.contains(&Permission::Administer) {
            true => Viewer::Unrestricted,
            false => Viewer::Principal(id, principal),
        }
    }

    /// Returns whether some key of the name of `row` is withheld from `viewer`, for whatever reason.
    pub(crate) fn is_restricted(&self, row: &Delegation, viewer: Viewer<'_>) -> bool {
        if !row.has_private_keys() {
            return false;
        }
        let origin = row.assignment.origin;
        let latest = match row.is_active() {
            true => Some(row),
            false => self.find_delegation(self.find_latest_number(origin)),
        };
        latest.is_some_and(|latest| {
            (latest.get_outcome().is_none() || self.maps.private.is_withheld(origin))
                && self.lacks_rights(latest, viewer)
        })
    }

    /// Whether `viewer` may not read all private records of the name whose last row is `latest`.
    fn lacks_rights(&self, latest: &Delegation, viewer: Viewer<'_>) -> bool {
        let is_executor = matches!(viewer, Viewer::Principal(id, _) if latest.is_active()
            && self.find_lease(latest.assignment.lease).is_some_and(|lease| lease.principal == id));
        !is_executor && !viewer.reads_name(latest.lineage.owner, latest.assignment.origin)
    }

    fn hides_held_key(&self, row: &Delegation, key: &str, viewer: Viewer<'_>) -> bool {
        row.get_privacy().is_private(key)
            && self.is_restricted(row, viewer)
            && !is_readable_by_token(row, key, viewer)
    }

    /// Reduces `view`, which is that of `key`, to what `viewer` may see. Returns whether the record
    /// reads as private, in which case it keeps only its holder.
    pub(crate) fn redact_view(
        &self,
        key: &str,
        view: &mut RecordView<'_>,
        viewer: Viewer<'_>,
    ) -> bool {
        if self.hides_undeleted_record(key, view, viewer) {
            *view = RecordView::default();
        }
        let is_private = self.withholds_record(key, view, viewer);
        if is_private {
            *view = RecordView { holder: view.holder, ..RecordView::default() };
        }
        is_private
    }

    /// Whether [`Self::redact_view`] hides the record.
    pub(crate) fn hides_record(
        &self,
        key: &str,
        view: &RecordView<'_>,
        viewer: Viewer<'_>,
    ) -> bool {
        self.hides_undeleted_record(key, view, viewer) || self.withholds_record(key, view, viewer)
    }

    /// Whether the record reads as private. Blocks depend on this, so a change needs a rule.
    pub(crate) fn withholds_record(
        &self,
        key: &str,
        view: &RecordView<'_>,
        viewer: Viewer<'_>,
    ) -> bool {
        match view.holder {
            _ if !self.has_private_names() => false,
            Some(row) if row.is_active() || row.is_resumable() => {
                self.hides_held_key(row, key, viewer)
            }
            _ if (self.list_private_holders(key, view).iter())
                .any(|row| self.hides_held_key(row, key, viewer)) =>
            {
                true
            }
            _ if view.is_listed() => false,
            _ => {
                let may_know = match viewer {
                    Viewer::Anonymous => false,
                    Viewer::Unrestricted => true,
                    Viewer::Principal(_, principal) => principal.may_write(key),
                    Viewer::Holder { origin, readable, .. } => {
                        let row = self.find_delegation(self.find_latest_number(origin));
                        row.is_some_and(|row| row.lineage.private_prefixes.has_prefix_of(key))
                            && readable.is_none_or(|set| set.contains(key))
                    }
                };
                !may_know && self.maps.private.covers_key(key)
            }
        }
    }

    /// Returns the records of `keys`. A withheld one keeps only its lock.
    pub(crate) fn read_records(&self, keys: &KeyList, viewer: Viewer<'_>) -> Records {
        let mut views = self.read_views(keys.iter());
        let mut hidden_indexes = Vec::new();
        for (index, (key, view)) in keys.iter().zip(&mut views).enumerate() {
            hidden_indexes.extend(self.redact_view(key, view, viewer).then_some(index));
        }
        let mut records = collect_records(self, &views);
        hidden_indexes.into_iter().for_each(|index| records.metadata[index].is_private = true);
        records
    }

    /// Returns the delegation that locks `key`, or that may resume with it unless it is withheld.
    pub(crate) fn find_visible_holder(
        &self,
        key: &str,
        viewer: Viewer<'_>,
    ) -> Option<DelegationNumber> {
        let view = self.read_views([key].into_iter()).pop()?;
        let holder = view.holder?;
        (holder.is_locking() || (holder.is_resumable() && !self.hides_record(key, &view, viewer)))
            .then(|| holder.get_number())
    }

    /// Removes the withheld records from a checkpoint of `row`. For a holder of one of its tokens,
    /// the original keys remain and look absent, as they do on the executor.
    pub(crate) fn filter_checkpoint(
        &self,
        row: &Delegation,
        mut checkpoint: CommittedState,
        viewer: Viewer<'_>,
    ) -> CommittedState {
        let viewer = if viewer.follows_delegation(row) { Viewer::Anonymous } else { viewer };
        let table = &checkpoint.keys;
        let hides_ended_key = |key| {
            self.hides_taken_key(row, key, viewer) || self.hides_temporary_key(row, key, viewer)
        };
        if !row.has_private_keys()
            || !(self.is_restricted(row, viewer) || table.get_keys().iter().any(hides_ended_key))
        {
            return checkpoint;
        }
        let is_player =
            matches!(viewer, Viewer::Holder { origin, .. } if origin == row.assignment.origin);
        let is_hidden = |index| {
            let key = table.get_keys().get_key(index);
            self.hides_held_key(row, key, viewer) || hides_ended_key(key)
        };
        let is_omitted = |&index: &RecordIndex| {
            is_hidden(index)
                && !(is_player && matches!(table.get_identity(index), KeyIdentity::Original(_)))
        };
        let omitted = Vec::from_iter((0..table.get_keys().len() as RecordIndex).filter(is_omitted));
        let (keys, sources) = table.change_keys(&omitted, &[]).expect("a subset of keys is valid");
        let values = (sources.iter())
            .map(|&index| checkpoint.records.get_value(index).filter(|_| !is_hidden(index)));
        checkpoint.records = RecordSet::copy_values(values).into();
        checkpoint.is_redacted = !is_player;
        // A changed table still has all of its original keys.
        checkpoint.keys = if is_player { keys } else { KeyTable::new(keys.get_keys().clone()) };
        checkpoint
    }

    /// Removes the withheld keys, and the text of the program, which may quote a record.
    pub(crate) fn filter_info(&self, info: &mut DelegationInfo, viewer: Viewer<'_>) {
        if info.private_prefixes.is_empty() && info.public == PublicKeys::All {
            return;
        }
        // An archived delegation's successor may still be playing.
        let latest = self.find_delegation(self.find_latest_number(info.assignment.origin));
        if (info.program_error.is_some() || info.upgrade_error.is_some())
            && (latest.is_some_and(|row| self.is_restricted(row, viewer))
                || self.hides_abandoned_text(info, viewer)
                || hides_ended_recording(info, viewer))
        {
            let texts = info.program_error.iter_mut().chain(&mut info.upgrade_error);
            texts.for_each(|text| PRIVATE_TEXT.clone_into(text));
        }
        if hides_ended_recording(info, viewer)
            && let Some(End { continuation: Continuation::Terminal(outcome), .. }) = &mut info.end
            && let Outcome::Abandoned(AbandonCause::ProgramFailed(text)) = outcome
        {
            PRIVATE_TEXT.clone_into(text);
        }
        let own = self.find_delegation(info.assignment.number);
        let Some(row) = latest.or(own) else { return };
        let is_later = own.is_some_and(|own| viewer.follows_delegation(own));
        let viewer = if is_later { Viewer::Anonymous } else { viewer };
        if let Some(keys) = &mut info.keys {
            // Under a private prefix, a taken key stays a secret only while some delegation has one of it.
            let is_hidden = |key: &str| {
                let may_be_secret =
                    self.maps.private.covers_key(key) || !info.private_prefixes.has_prefix_of(key);
                self.hides_held_key(row, key, viewer)
                    || self.hides_temporary_key(row, key, viewer)
                    || (may_be_secret && self.hides_taken_key(row, key, viewer))
            };
            let visible = keys.iter().filter(|key| !is_hidden(key));
            *keys = KeyList::new(visible).expect("a subset of keys is valid");
        }
    }

    /// Removes the text of the program, as [`Self::filter_info`] does.
    pub(crate) fn filter_outcome(&self, entry: &mut OutcomeEntry, viewer: Viewer<'_>) {
        if let Outcome::Abandoned(AbandonCause::ProgramFailed(text)) = &mut entry.outcome
            && (self.find_info(entry.number, false))
                .is_some_and(|info| hides_ended_recording(&info, viewer))
        {
            PRIVATE_TEXT.clone_into(text);
        }
    }

    /// Refuses to lock `claim`, a key or a prefix, if it overlaps private records of the ended
    /// `holder` that `signer` may not read. Any later check of the request could depend on the
    /// presence or the size of a private record, and fail without abandoning `holder`.
    pub(crate) fn check_private_claim(
        &self,
        signer: PrincipalId,
        holder: &Delegation,
        claim: &str,
    ) -> Result<(), Error> {
        let overlaps = |prefix: &&str| prefix.starts_with(claim) || claim.starts_with(prefix);
        if !self.get_rules().protects_resumable_private_records
            || holder.is_locking()
            || !self.is_restricted(holder, self.get_principal_viewer(signer))
        {
            return Ok(());
        }
        let subject = match holder.lineage.private_prefixes.iter().find(overlaps) {
            Some(prefix) => format!("the private prefix {prefix:?}"),
            None if holder.get_privacy().has_unlisted_key(claim, holder.lineage.iterate_keys()) => {
                "the private records".to_owned()
            }
            None => return Ok(()),
        };
        let (name, number) = (&self.get_principal(signer).name, holder.get_number());
        Err(Error::Unauthorized(format!(
            "principal {name:?} may not lock {claim:?}, which overlaps {subject} of the ended \
             delegation {number}"
        )))
    }

    /// Refuses operations whose success or error would tell `signer` something about a record that
    /// it may not read. A guard needs no permission, and does not wait for the end of a lock.
    pub(crate) fn check_private_operations(
        &self,
        signer: PrincipalId,
        keys: &KeyList,
        operations: &[u8],
    ) -> Result<(), Error> {
        use leasehold_protocol::Operation::{Delete, Put, Transfer};
        if !self.has_private_names() {
            return Ok(());
        }
        let (viewer, views) = (self.get_principal_viewer(signer), self.read_views(keys.iter()));
        let views = self.apply_marked_deletions(keys, &views, viewer);
        let is_hidden = |&index: &RecordIndex| {
            let view = views.get(usize::from(index));
            view.is_some_and(|view| self.withholds_record(keys.get_key(index), view, viewer))
        };
        let read_indexes =
            decode_operations(operations).flatten().flat_map(|operation| match operation {
                Put { .. } | Delete { .. } => [None; 2],
                Transfer { record, target, .. } => [Some(record), Some(target)],
                other => [Some(other.get_header().1), None],
            });
        read_indexes.flatten().find(is_hidden).map_or(Ok(()), |index| {
            let (name, key) = (&self.get_principal(signer).name, keys.get_key(index));
            Err(Error::Unauthorized(format!(
                "principal {name:?} may not read the private key {key:?}"
            )))
        })
    }
}
