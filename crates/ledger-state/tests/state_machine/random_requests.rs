//! Draws requests of every kind, many of which are refused.

use bytes::Bytes;
use leasehold_ledger_state::BlockEffects;
use leasehold_model::{Model, ModelEncoder, Sample, train_model};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::keys::create_addition;

const MODULE: &[u8] = include_bytes!("../../../program/examples/race.wasm");
const SLOTS: [ModelSlot; 2] = [ModelSlot::First, ModelSlot::Second];

pub struct RequestGenerator {
    pub random: StdRng,
    /// Its state is the one that the requests are made for.
    pub ledger: Ledger,
    executor_count: usize,
    models: [Model; 2],
    last_number: u64,
    /// The offers that no request has answered yet, each with its lease.
    offers: Vec<(LeaseId, RecoveryOffer)>,
}

/// Models with different values of `step` cannot decode each other's deltas.
fn create_model(step: u8) -> Model {
    let create_records = |byte: u8, step: u8| {
        let value = Some([byte + step; 8]);
        [value, value.filter(|_| step > 0)].into_iter().collect()
    };
    let create_sample = |byte| Sample {
        base: create_records(byte, 0),
        current: create_records(byte, step),
        transaction_count: 1,
    };
    train_model(&(0..100).map(create_sample).collect::<Vec<_>>())
}

impl RequestGenerator {
    pub fn new(seed: u64, executor_count: usize) -> Self {
        let (random, models) = (StdRng::seed_from_u64(seed), [0, 1].map(create_model));
        Self {
            random,
            ledger: Ledger::new(),
            executor_count,
            models,
            last_number: 0,
            offers: Vec::new(),
        }
    }

    /// Makes the following requests for the state after the block of `effects`.
    pub fn follow_block(&mut self, effects: &BlockEffects) {
        self.ledger.state = effects.get_state().clone();
        for lease in self.ledger.state.iterate_leases().map(|lease| lease.info.id) {
            for event in effects.to_feed_block(lease).events {
                if let LeaseEvent::RecoveryOffered(offer) = event {
                    // A reserved number belongs to no delegation, but is not the last one.
                    self.last_number = self.last_number.max(offer.notice.number.0);
                    self.offers.push((lease, *offer));
                }
            }
        }
    }

    /// Returns the registrations of missing executors and the due renewals, with `request_count`
    /// draws among them. One lease in eight never renews.
    pub fn create_transactions(&mut self, request_count: usize) -> Vec<SignedTransaction> {
        while self.ledger.find_info(DelegationNumber(self.last_number + 1)).is_some() {
            self.last_number += 1;
        }
        let (ledger, mut requests) = (&self.ledger, Vec::new());
        for info in ledger.state.iterate_leases().map(|lease| &lease.info) {
            if info.id.0 % 8 > 0 && info.renewal_height + RENEWAL_BLOCKS <= ledger.get_height() {
                requests.push((EXECUTOR, ledger.create_commit(info.id, Vec::new())));
            }
        }
        for _ in ledger.state.iterate_leases().count()..self.executor_count {
            requests.push((EXECUTOR, self.create_registration(None)));
        }
        for _ in 0..request_count {
            let index = self.random.random_range(0..=requests.len());
            let request = self.create_request();
            // The model that a commit names may be replaced just before it.
            let publication = match &request {
                Some((_, Body::Commit(commit))) if self.random.random_bool(0.3) => {
                    Some((EXECUTOR, self.create_publication(commit.lease)))
                }
                _ => None,
            };
            requests.splice(index..index, publication.into_iter().chain(request));
        }
        requests.into_iter().map(|(signer, body)| self.create_transaction(signer, body)).collect()
    }

    fn create_transaction(&mut self, signer: PublicKey, body: Body) -> SignedTransaction {
        let mut transaction = self.ledger.create_transaction(signer, body).transaction;
        match self.random.random_range(0..200) {
            0 => transaction.valid_until_height = self.ledger.get_height(),
            1 => transaction.signer = SECOND_EXECUTOR,
            _ => {}
        }
        transaction.leave_unsigned()
    }

    fn create_request(&mut self) -> Option<(PublicKey, Body)> {
        match self.random.random_range(0..20) {
            0..10 => self.create_owner_request(),
            10..19 => Some((EXECUTOR, self.create_executor_request()?)),
            _ => Some((ADMINISTRATOR, self.create_administrator_request())),
        }
    }

    fn create_owner_request(&mut self) -> Option<(PublicKey, Body)> {
        let (number, hash) = (self.choose_number(), ProgramHash::compute(MODULE));
        let body = match self.random.random_range(0..48) {
            0..8 => {
                let keys = self.choose_keys();
                Body::Write { keys, operations: self.create_operations() }
            }
            8..22 => Body::Delegate(self.create_delegation(hash)),
            22..26 => Body::DelegateBatch([hash; 2].map(|it| self.create_delegation(it)).into()),
            26..31 => Body::AddKeys(AddKeys {
                keys: self.choose_keys(),
                operations: self.create_operations(),
                refunds: self.create_credits(),
                ..create_addition(number, &["unused"])
            }),
            31..38 => {
                let mut body = create_resume(&[number, self.choose_number()]);
                if let Body::Resume { placement, program_change, .. } = &mut body {
                    program_change.hash = self.random.random_bool(0.1).then_some(hash);
                    program_change.fuel_limit = self.random.random_bool(0.1).then_some(7);
                    *placement = self.choose_placement();
                }
                body
            }
            38 => Body::Revoke(vec![number]),
            39 => Body::RevokeLease(self.choose_lease()?),
            40 => Body::Close(vec![number]),
            41 => Body::CloseSlots { delegation: number, slots: 2 },
            42 => Body::Extend(vec![(number, self.ledger.get_height() + 5000)]),
            43 => Body::ReportUnreachable(UnreachableReport::Delegations(vec![number])),
            44 => {
                Body::RetireNames { prefix: format!("match-1{}", self.random.random_range(0..3)) }
            }
            45 => Body::RemoveProgram(hash),
            _ if self.random.random_bool(0.3) => Body::DeployProgram(Bytes::from_static(MODULE)),
            _ => create_put("other/large", &"x".repeat(MAX_RECORD_BYTES + 1)),
        };
        Some((if self.random.random_bool(0.8) { OWNER } else { OTHER_OWNER }, body))
    }

    fn create_executor_request(&mut self) -> Option<Body> {
        if self.random.random_bool(0.2)
            && let Some((lease, offer)) = self.offers.pop()
        {
            return self.answer_offer(lease, offer);
        }
        let numbers = [(); 3].map(|()| self.choose_number());
        let number = numbers.into_iter().max_by_key(|&it| self.ledger.state.is_active(it))?;
        let info = self.ledger.find_info(number)?;
        let lease = info.assignment.lease;
        Some(match self.random.random_range(0..32) {
            0..18 => {
                let numbers = [number, DelegationNumber(number.0 + 1)];
                let checkpoints = numbers.into_iter().filter_map(|it| self.create_checkpoint(it));
                let checkpoints = checkpoints.collect();
                let mut body = self.ledger.create_commit(lease, checkpoints);
                if let Body::Commit(commit) = &mut body {
                    commit.is_draining = self.random.random_bool(0.01);
                    commit.utilization_percent = self.random.random_range(0..=100);
                    commit.intake_limit = self.random.random_range(0..1 << 30);
                }
                body
            }
            18..23 => {
                let group = info.group?;
                let (lease, action) = match (group.standby, self.random.random_range(0..4)) {
                    (Some(standby), 0) => (standby, GroupAction::Promote),
                    (Some(standby), 2) => (standby, GroupAction::Switch),
                    (_, 1) => (lease, GroupAction::Detach),
                    _ => (lease, GroupAction::Attach(self.choose_lease()?)),
                };
                let changes = vec![GroupChange { group: group.id, epoch: group.epoch, action }];
                Body::Reconfigure { lease, changes }
            }
            23..28 => self.create_publication(lease),
            28..31 => {
                let predecessor = self.choose_lease().filter(|lease| lease.0 % 8 > 0);
                self.create_registration(predecessor)
            }
            _ => {
                let (owner, height) = (info.owner, self.ledger.get_height());
                let (first, last) = (DelegationNumber(0), DelegationNumber(u64::MAX));
                let selection = NumberSelection::Range(NumberRange { first, last, kept: vec![] });
                match self.random.random_range(0..5) {
                    0 => Body::RevertUnreachable { lease, owner, height, numbers: vec![number] },
                    1 | 2 => {
                        Body::WithdrawRevokes(RevokeWithdrawal { lease, owner, height, selection })
                    }
                    _ => Body::RevokeUnreachable(UnreachableRevoke {
                        lease,
                        owner,
                        height,
                        numbers: None,
                    }),
                }
            }
        })
    }

    fn answer_offer(&mut self, lease: LeaseId, offer: RecoveryOffer) -> Option<Body> {
        let delegation = offer.notice.number;
        if self.random.random_bool(0.3) {
            return Some(Body::DeclineRecoveries { lease, numbers: vec![delegation] });
        }
        let checkpoint = self.create_checkpoint(offer.reverted_number)?;
        let ending = self.choose_ending(true);
        Some(
            self.ledger.create_commit(lease, vec![Checkpoint { delegation, ending, ..checkpoint }]),
        )
    }

    fn create_administrator_request(&mut self) -> Body {
        let is_restriction = self.random.random_bool(0.25);
        match self.random.random_range(0..4) {
            0 => Body::Cordon { executor: self.choose_executor(), is_cordoned: is_restriction },
            1 => {
                let limit_bytes = is_restriction.then_some(1000);
                Body::SetQuota(QuotaChange::Principal { name: "other".to_owned(), limit_bytes })
            }
            2 => Body::Revoke(vec![self.choose_number()]),
            _ => {
                let create_permission = |prefix: &str| Permission::Write(prefix.to_owned());
                let change =
                    if is_restriction { PrincipalChange::Withdraw } else { PrincipalChange::Grant };
                let spare = PrincipalChange::Grant(create_permission("spare/"));
                let changes = vec![spare, change(create_permission("other/"))];
                Body::Administer { principal: "other".to_owned(), changes }
            }
        }
    }

    fn create_publication(&mut self, lease: LeaseId) -> Body {
        let encoding = self.models.choose(&mut self.random).unwrap().get_encoding();
        let length = if self.random.random_bool(0.05) { 2 } else { encoding.len() };
        let slot = *SLOTS.choose(&mut self.random).unwrap();
        Body::PublishModel { lease, slot, encoding: encoding.slice(..length) }
    }

    fn create_registration(&mut self, lease: Option<LeaseId>) -> Body {
        let mut body = create_register(&self.choose_executor(), self.random.random_range(3..30));
        if let Body::Register(Registration { address, predecessor, region, first_lease, .. }) =
            &mut body
        {
            // These leases never renew.
            *first_lease =
                self.random.random_bool(0.5).then(|| LeaseId(8 * self.random.random_range(1..4)));
            *region = self.choose_region();
            (*address, *predecessor) =
                (format!("host-{}:1", self.random.random_range(0..4)), lease);
        }
        body
    }

    fn create_delegation(&mut self, hash: ProgramHash) -> Delegate {
        let name = format!("match-{}", self.random.random_range(0..2000));
        let prefix = self.random.random_bool(0.2).then(|| self.choose_directory());
        let fee_key = self.random.random_bool(0.1).then(|| self.choose_key());
        let prefixes = Vec::from_iter(prefix.clone().filter(|_| self.random.random()));
        let remainder = prefixes.first().filter(|_| self.random.random());
        let remainder =
            remainder.map(|it| Remainder { prefix: it.clone(), target: self.choose_key() });
        let private_prefix = self.random.random_bool(0.1).then(|| self.choose_directory());
        Delegate {
            temporary: TemporaryRecords { prefixes, remainders: Vec::from_iter(remainder) },
            keys: self.choose_keys(),
            private_prefixes: KeyList::new(private_prefix).unwrap(),
            prefixes: KeyList::new(prefix).unwrap(),
            unlocked_keys: KeyList::new(fee_key).unwrap(),
            operations: self.create_operations(),
            refunds: self.create_credits(),
            placement: self.choose_placement(),
            duration_blocks: if self.random.random_bool(0.2) { 3 } else { 10_000 },
            has_standby: self.random.random_bool(0.4),
            reassigns: self.random.random(),
            recovery_timeout_ms: self.random.random_bool(0.5).then_some(4000),
            affinity: self
                .random
                .random_bool(0.8)
                .then(|| Affinity(self.random.random_range(0..3))),
            program: self.random.random_bool(0.15).then(|| create_program_terms(hash)),
            ..create_delegate(&name, &["unused"])
        }
    }

    fn create_operations(&mut self) -> Bytes {
        let (value, target) = (self.choose_value(), self.choose_key());
        let credit = Operation::Credit { record: 0, target: &target, amount: 3 };
        encode_operations(&match self.random.random_range(0..10) {
            0 => vec![],
            1 => vec![Operation::Delete { record: 0 }],
            2 => vec![Operation::ExpectAbsent { record: 0 }],
            3 => vec![credit],
            4..7 => vec![Operation::Put { record: 0, value: &[1; 8] }, credit],
            _ => vec![Operation::Put { record: 0, value: &value }],
        })
    }

    fn create_credits(&mut self) -> Bytes {
        let target = self.choose_key();
        let credit = Operation::Credit { record: 0, target: &target, amount: 2 };
        encode_operations(self.random.random_bool(0.4).then_some(credit).as_slice())
    }

    /// Covers the additions, and sometimes creates a key under a prefix or releases one.
    fn create_checkpoint(&mut self, number: DelegationNumber) -> Option<Checkpoint> {
        let info = self.ledger.find_info(number)?;
        let committed = self.ledger.find_checkpoint(number)?;
        let grant = self.ledger.state.find_grant(info.assignment.lease, number);
        let (base_keys, base_records) = grant.map_or_else(
            || (committed.keys.clone(), committed.records.clone()),
            |grant| (grant.keys, grant.records),
        );
        let (keys, mut records) = (committed.keys, RecordSet::clone(&committed.records));
        let created = keys.iterate_prefixes().next().map(|prefix| format!("{prefix}new"));
        let created = created.filter(|key| keys.find_key(key).is_none());
        let inserted = Vec::from_iter(created.as_deref().map(|key| keys.identify_key(key)));
        let is_release = records.len() > 1 && self.random.random_bool(0.1);
        let released = is_release.then(|| {
            let key = EncodedKey::new(&keys, keys.identify_key(keys.get_keys().get_key(1)));
            (key, Some(Bytes::from_static(b"released")))
        });
        let (table, sources) =
            keys.change_keys(is_release.then_some(1).as_slice(), &inserted).ok()?;
        let table = table.with_addition_count(keys.get_addition_count());
        records.select_records(&sources);
        let index = self.random.random_range(0..records.len()) as RecordIndex;
        records.set_value(index, Some(&self.choose_value()));

        let (changes, sources) = KeyChanges::compare_tables(&base_keys, &table);
        let changes = KeyChanges { released: Vec::from_iter(released), ..changes };
        let has_key_changes = changes != KeyChanges::compare_tables(&base_keys, &base_keys).0;
        let mut base = RecordSet::clone(&base_records);
        base.select_records(&sources);
        let ending = self.choose_ending(info.revoke_height.is_some());
        let mut checkpoint =
            create_checkpoint(number, committed.sequence, (&base, &records), ending);
        checkpoint.key_changes = has_key_changes.then(|| changes.into());
        checkpoint.last_tick = info.terms.program.map_or(0, |_| committed.sequence.0 + 1);
        let count = info.slots.first().map_or(0, |slot| slot.count);
        let rank = HolderRank { delegation: number, epoch: 0 };
        let new_epochs = info.slots.is_empty().then(|| (vec![count], rank));
        checkpoint.slots = vec![SlotUpdate { slot: 0, count: count + 1, new_epochs }];
        if self.random.random_bool(0.4) {
            let (base, current) = (base.to_compact(), records.to_compact());
            let (sample, mut delta) = (Sample { base, current, transaction_count: 1 }, Vec::new());
            let model = self.models.choose(&mut self.random)?;
            ModelEncoder::default().encode_delta(model, sample.as_change(), &mut delta);
            checkpoint.model = SLOTS.choose(&mut self.random).copied();
            checkpoint.delta = delta.into();
        }
        Some(checkpoint)
    }

    fn choose_ending(&mut self, is_revoked: bool) -> Option<Ending> {
        match self.random.random_range(0..20) {
            0..3 => Some(Ending::new_finish(b"won", &self.create_credits())),
            3..6 => Some(Ending::Moved),
            6 => Some(Ending::TimedOut),
            7 => Some(Ending::ProgramFailed("trap".to_owned())),
            _ => is_revoked.then_some(Ending::Revoked),
        }
    }

    fn choose_placement(&mut self) -> Placement {
        let mut placement = Placement::default();
        match self.random.random_range(0..8) {
            0 => placement.avoid.extend(self.choose_lease()),
            1 | 2 => placement.executor = Some(self.choose_executor()),
            3 => placement.executor = Some("absent".to_owned()),
            _ => {}
        }
        placement.region = self.choose_region().filter(|_| self.random.random_bool(0.3));
        placement.allows_remote_standby = self.random.random_bool(0.2);
        placement.is_required = placement.executor.is_some() && self.random.random_bool(0.8);
        placement
    }

    /// Most executors share a region, so that it has enough of them for affinity.
    fn choose_region(&mut self) -> Option<String> {
        [None, Some("b"), Some("a")][self.random.random_range(0..12).min(2)].map(str::to_owned)
    }

    fn choose_number(&mut self) -> DelegationNumber {
        DelegationNumber((self.last_number + 1).saturating_sub(self.random.random_range(0..24)))
    }

    fn choose_lease(&mut self) -> Option<LeaseId> {
        self.ledger.state.iterate_leases().map(|lease| lease.info.id).choose(&mut self.random)
    }

    fn choose_executor(&mut self) -> String {
        format!("executor-{}", self.random.random_range(0..self.executor_count))
    }

    /// The range moves with the delegation numbers, so that locked keys never fill it.
    fn choose_directory(&mut self) -> String {
        format!("other/{}/", self.last_number / 2 + self.random.random_range(0..24))
    }

    fn choose_key(&mut self) -> String {
        format!("{}{}", self.choose_directory(), self.random.random_range(0..4))
    }

    fn choose_keys(&mut self) -> KeyList {
        KeyList::new((0..self.random.random_range(1..4)).map(|_| self.choose_key())).unwrap()
    }

    fn choose_value(&mut self) -> Vec<u8> {
        let length = *[3, 8, 8, 8, 8, 8, 16, 16, 300, 9000].choose(&mut self.random).unwrap();
        let mut value = vec![0; length];
        value[0] = self.random.random();
        value
    }
}
