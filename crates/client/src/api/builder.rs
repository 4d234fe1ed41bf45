//! The ways to obtain a handle: delegating, attaching as the owner, and joining with a token.

use std::future::{Future, IntoFuture};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use leasehold_protocol::Error as Refusal;
use leasehold_protocol::limits::{MAX_RECOVERY_TIMEOUT, MAX_SLOTS, count_blocks};
use leasehold_protocol::{
    Access, Body, Delegate, DelegationInfo, DelegationNumber, Effect, KeyList, Placement,
    ProgramHash, ProgramTerms, Remainder, SlotIndex, TemporaryRecords, Token, check_limit,
    iterate_credits, parse_token,
};

use super::keys::{EncodedLock, LockTerms};
use crate::driver::{Driver, StreamId};
use crate::{Client, Delegation, Error, EventStream, HandleOptions, Result, Transaction};
use leasehold_client_core::{Credential, Target};

/// Configures a handle. Awaiting it returns the open [`Delegation`].
#[must_use = "a builder does nothing until it is awaited"]
pub struct HandleBuilder<T> {
    client: Client,
    subject: T,
    options: HandleOptions,
    allows_player_reports: bool,
    stream: Option<(Arc<Driver>, StreamId, u64)>,
}

/// The subject of [`Client::delegate`].
pub struct NewDelegation {
    name: String,
    keys: Result<KeyList>,
    prefixes: Vec<String>,
    temporary: TemporaryRecords,
    private_prefixes: Vec<String>,
    public: Option<std::sync::Arc<crate::KeySet>>,
    terms: LockTerms,
    placement: Placement,
    duration: Duration,
    checkpoint_interval: Duration,
    weight: u8,
    has_standby: bool,
    reassigns: bool,
    recovery_timeout: Option<Duration>,
    is_recorded: bool,
    program: Option<ProgramTerms>,
    random_seed: Option<u64>,
    fuel_limit: Option<u32>,
}

/// The subject of [`Client::attach`], [`Client::attach_by_number`] and [`Client::join`].
pub enum ExistingDelegation {
    Name(String),
    Number(DelegationNumber),
    ExactNumber(DelegationNumber),
    Token(Vec<u8>),
}

impl Client {
    /// Locks records on the ledger and opens them on an executor. It is idempotent on `name`: if
    /// this principal has made the same request, nothing changes, and it acts as
    /// [`attach`](Self::attach). A request with other keys or terms fails with `name_conflict`.
    pub fn delegate(&self, name: impl Into<String>) -> HandleBuilder<NewDelegation> {
        self.create_builder(NewDelegation {
            name: name.into(),
            keys: Ok(KeyList::default()),
            prefixes: Vec::new(),
            temporary: TemporaryRecords::default(),
            private_prefixes: Vec::new(),
            public: None,
            terms: LockTerms::default(),
            placement: Placement::default(),
            duration: Duration::from_secs(30 * 60),
            checkpoint_interval: Duration::from_secs(1),
            weight: 1,
            has_standby: false,
            reassigns: false,
            recovery_timeout: None,
            is_recorded: false,
            program: None,
            random_seed: None,
            fuel_limit: None,
        })
    }

    /// Opens this principal's latest delegation with `name`, and fences the slot's previous holder.
    /// A resumable delegation needs [`HandleBuilder::auto_resume`].
    pub fn attach(&self, name: impl Into<String>) -> HandleBuilder<ExistingDelegation> {
        self.create_builder(ExistingDelegation::Name(name.into()))
    }

    /// As [`attach`](Self::attach), for the delegation with `number` or its latest successor.
    pub fn attach_by_number(&self, number: DelegationNumber) -> HandleBuilder<ExistingDelegation> {
        self.create_builder(ExistingDelegation::Number(number))
    }

    /// As [`attach_by_number`](Self::attach_by_number), but fails with `Error::Ended` if `number`
    /// has a successor.
    pub fn attach_exactly(&self, number: DelegationNumber) -> HandleBuilder<ExistingDelegation> {
        self.create_builder(ExistingDelegation::ExactNumber(number))
    }

    /// Opens the slot that a token names, or observes with an observer's token. It needs no key.
    /// `token` is the text that any SDK or `leasehold token` issued.
    pub fn join(&self, token: impl AsRef<[u8]>) -> HandleBuilder<ExistingDelegation> {
        self.create_builder(ExistingDelegation::Token(token.as_ref().to_vec()))
    }

    fn create_builder<T>(&self, subject: T) -> HandleBuilder<T> {
        let options = HandleOptions { request: self.request, ..HandleOptions::default() };
        HandleBuilder {
            client: self.clone(),
            subject,
            options,
            allows_player_reports: true,
            stream: None,
        }
    }
}

impl<T> HandleBuilder<T> {
    /// Sends the handle's events to `stream`, each with `tag`.
    pub fn events(mut self, stream: &EventStream, tag: u64) -> Self {
        self.stream = Some((stream.driver.clone(), stream.id, tag));
        self
    }

    /// Chooses the owner's writer slot. The default is 0.
    pub fn slot(mut self, slot: SlotIndex) -> Self {
        self.options.slot = Some(slot);
        self
    }

    /// Waits up to `timeout` for the slot's present holder to leave, before it fences that holder.
    pub fn vacancy_timeout(mut self, timeout: Duration) -> Self {
        self.options.vacancy_timeout = timeout;
        self
    }

    /// Opens no writer slot, and so fences nobody. Disables [`auto_revoke`](Self::auto_revoke).
    pub fn read_only(mut self) -> Self {
        (self.options.slot, self.options.revokes_automatically) = (None, false);
        self
    }

    /// Requests an [`Event::Update`](crate::Event::Update) for every writer's transactions.
    pub fn subscribe(mut self) -> Self {
        self.options.is_subscribed = true;
        self
    }

    /// Gives the handle an executor connection of its own. Ledger connections stay shared.
    pub fn dedicated_connection(mut self) -> Self {
        self.options.has_dedicated_connection = true;
        self
    }

    /// Resumes the delegation whenever it becomes resumable, unless this handle revoked it.
    pub fn auto_resume(mut self, is_enabled: bool) -> Self {
        self.options.resumes_automatically = is_enabled;
        self
    }

    /// Asks for the records back if the executor renews its lease but serves no connection of this
    /// client for 3 s. It returns them only if no other writer reaches it. Enabled by default.
    /// `false` also disables it for the holders of the tokens that this handle issues.
    pub fn auto_revoke(mut self, is_enabled: bool) -> Self {
        self.options.revokes_automatically = is_enabled;
        self.allows_player_reports = is_enabled;
        self
    }

    /// After a revert, submits the lost transactions again instead of reporting a rollback. It is
    /// for a delegation's only writer, and enables [`auto_resume`](Self::auto_resume).
    pub fn replay(mut self, is_enabled: bool) -> Self {
        self.options.replays = is_enabled;
        self.options.resumes_automatically |= is_enabled;
        self
    }

    /// Reports the rollback if no replay has begun this long after the revert. The default is 60 s.
    pub fn replay_timeout(mut self, timeout: Duration) -> Self {
        self.options.replay_timeout = timeout;
        self
    }

    /// Limits the unacknowledged transactions, and with replay also the uncommitted ones. Beyond
    /// it, new transactions fail with [`Error::BufferFull`]. The default is 4 MiB.
    pub fn buffer_bytes(mut self, limit: usize) -> Self {
        self.options.buffer_bytes = limit;
        self
    }

    /// Refuses a transaction, with `unavailable`, that the handle could not send within `delay`, so
    /// that stale inputs do not apply after an outage. By default it waits without a limit.
    pub fn max_queue_delay(mut self, delay: Duration) -> Self {
        self.options.max_queue_delay = Some(delay);
        self
    }

    /// Lets the executor hold other writers' updates for up to `interval`, and send them with this
    /// handle's next acknowledgement. That saves most packets. The default is 0.
    pub fn update_interval(mut self, interval: Duration) -> Self {
        self.options.update_interval = interval;
        self
    }

    /// Makes [`buffer_bytes`](Self::buffer_bytes) limit the uncommitted transactions also without
    /// replay, and adds `byte_count` to the size of each. It is for callers that keep memory of their
    /// own per transaction.
    pub fn transaction_overhead_bytes(mut self, byte_count: usize) -> Self {
        self.options.transaction_overhead_bytes = byte_count;
        self
    }

    /// Chooses the executor of successors. The default is the least loaded.
    pub fn resume_placement(mut self, placement: Placement) -> Self {
        self.options.resume_placement = placement;
        self
    }

    async fn open(self, target: Target, credential: Credential) -> Result<Delegation> {
        check_limit("the slot index", self.options.slot.map_or(0, usize::from), MAX_SLOTS - 1)?;
        let stream = match self.stream {
            Some((driver, ..)) if !Arc::ptr_eq(&driver, &self.client.driver) => {
                return Err(Error::invalid("the event stream belongs to another client"));
            }
            stream => stream.map(|(_, id, tag)| (id, tag)),
        };
        let Self { client, options, allows_player_reports, .. } = self;
        Delegation::open(client, target, credential, options, allows_player_reports, stream).await
    }
}

impl HandleBuilder<NewDelegation> {
    /// The keys to lock, absent ones too. Their order defines the record indexes.
    pub fn keys(mut self, keys: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        self.subject.keys = KeyList::new(keys).map_err(Error::from);
        self
    }

    /// Also locks every key under `prefix`, present or not. Transactions on the executor then
    /// create and delete such records, and only those that exist count toward the limits.
    pub fn prefix(mut self, prefix: impl Into<String>) -> Self {
        self.subject.prefixes.push(prefix.into());
        self
    }

    /// Owns `prefix` as [`prefix`](Self::prefix) does, and has the ledger delete its records with
    /// the outcome. None may exist yet. Only those with a [`remainder`](Self::remainder) can be paid.
    pub fn temporary(mut self, prefix: impl Into<String>) -> Self {
        self.subject.temporary.prefixes.push(prefix.into());
        self
    }

    /// Declares that the [`temporary`](Self::temporary) records under `prefix`, which may be a whole
    /// key, hold money. What the credits and refunds leave of their balances is credited to `target`.
    pub fn remainder(mut self, prefix: impl Into<String>, target: impl Into<String>) -> Self {
        let remainder = Remainder { prefix: prefix.into(), target: target.into() };
        self.subject.temporary.remainders.push(remainder);
        self
    }

    /// Makes the delegation's records under `prefix` private until its outcome: only the owner,
    /// administrators and tokens that may read them get them from the ledger. It locks nothing.
    pub fn private(mut self, prefix: impl Into<String>) -> Self {
        self.subject.private_prefixes.push(prefix.into());
        self
    }

    /// Makes every record outside `keys` private too, also those that the delegation gets later.
    /// With [`private`](Self::private), the default is its initial keys and its prefixes.
    pub fn public(mut self, keys: impl Into<crate::KeySet>) -> Self {
        self.subject.public = Some(keys.into().into());
        self
    }

    /// Sets the transaction that runs on the ledger atomically with the lock. It may also name
    /// records outside [`keys`](Self::keys), which stay unlocked.
    pub fn transaction(mut self, transaction: Transaction) -> Self {
        self.subject.terms.transaction = transaction;
        self
    }

    /// Appends a transfer, such as an entry fee, to that transaction.
    pub fn transfer(
        mut self,
        source: impl AsRef<str>,
        target: impl AsRef<str>,
        amount: u64,
    ) -> Self {
        self.subject.terms.transaction =
            self.subject.terms.transaction.transfer(source, target, amount);
        self
    }

    /// Has the ledger credit `amount` from the locked record `source` to `target`, once, if the
    /// delegation times out or is abandoned. The committed balance of `source` caps it.
    pub fn refund(mut self, source: impl AsRef<str>, target: impl AsRef<str>, amount: u64) -> Self {
        self.subject.terms.add_refund(source.as_ref(), target.as_ref(), amount);
        self
    }

    /// Moves `amount` from `wallet` to `pool` with the lock, and declares its
    /// [`refund`](Self::refund).
    pub fn fee(mut self, wallet: impl AsRef<str>, pool: impl AsRef<str>, amount: u64) -> Self {
        self.subject.terms.add_fee(wallet.as_ref(), pool.as_ref(), amount);
        self
    }

    /// Prefers the executor with this name. Another is used if it is unavailable.
    pub fn executor(mut self, name: impl Into<String>) -> Self {
        let placement = &mut self.subject.placement;
        (placement.executor, placement.is_required) = (Some(name.into()), false);
        self
    }

    /// Keeps the delegation and its successors in this region while an executor of it has capacity.
    /// The default is the region of the first executor.
    pub fn region(mut self, name: impl Into<String>) -> Self {
        self.subject.placement.region = Some(name.into());
        self
    }

    /// Allows a standby in another region while the primary's has none. Every acknowledgement then
    /// crosses the two.
    pub fn remote_standby(mut self, is_allowed: bool) -> Self {
        self.subject.placement.allows_remote_standby = is_allowed;
        self
    }

    /// Replaces the settings of `executor`, `region` and `remote_standby`.
    pub fn placement(mut self, placement: Placement) -> Self {
        self.subject.placement = placement;
        self
    }

    /// The time after which the records are handed back. The default is 30 minutes.
    pub fn duration(mut self, duration: Duration) -> Self {
        self.subject.duration = duration;
        self
    }

    /// The default is 1 s. An overloaded ledger stretches it.
    pub fn checkpoint_interval(mut self, interval: Duration) -> Self {
        self.subject.checkpoint_interval = interval;
        self
    }

    /// 1 (the default) to 8: that many times the checkpoint rate under overload.
    pub fn weight(mut self, weight: u8) -> Self {
        self.subject.weight = weight;
        self
    }

    /// Has a second executor follow the delegation, and continue it if the first one fails. Each
    /// acknowledgement then waits for that executor.
    pub fn standby(mut self, is_enabled: bool) -> Self {
        self.subject.has_standby = is_enabled;
        self
    }

    /// Has the ledger start a successor in the block that reverts the delegation, so that no other
    /// writer can come between. The records then stay locked.
    pub fn reassign(mut self, is_enabled: bool) -> Self {
        self.subject.reassigns = is_enabled;
        self
    }

    /// How long after a revert the executor may take to return and commit the applied transactions,
    /// up to 5 minutes. The records are writable meanwhile, and a rollback is reported that much
    /// later. The default is 0, or 8 s with a [`standby`](Self::standby).
    pub fn recovery_timeout(mut self, timeout: Duration) -> Self {
        self.subject.recovery_timeout = Some(timeout);
        self
    }

    /// Has the archives store every committed transaction, for [`Client::read_recording`]. A
    /// deployment without an archive refuses it.
    pub fn record(mut self, is_enabled: bool) -> Self {
        self.subject.is_recorded = is_enabled;
        self
    }

    /// Has the executor run a program that this principal has deployed: for each
    /// [`call`](Delegation::call), and once per `tick_period`.
    pub fn program(mut self, hash: ProgramHash, tick_period: Option<Duration>) -> Self {
        self.subject.program = Some(ProgramTerms::new(hash, tick_period));
        self
    }

    /// Derives the program's random numbers from `seed` and each call's sequence, for tests and
    /// replays. The seed is public, so anyone can then predict them.
    pub fn random_seed(mut self, seed: u64) -> Self {
        self.subject.random_seed = Some(seed);
        self
    }

    /// Sets the fuel of each call of the program: 1,000,000 by default, and at most the chain's
    /// `max_call_fuel`.
    pub fn fuel(mut self, fuel_limit: u32) -> Self {
        self.subject.fuel_limit = Some(fuel_limit);
        self
    }

    /// Delegates without opening a handle. Returns the name's latest delegation.
    pub async fn detached(self) -> Result<DelegationInfo> {
        match self.client.submit(Body::Delegate(self.subject.to_body()?)).await?.effect {
            Effect::Delegated { assignment, .. } => {
                let info = self.client.get_delegation(assignment.number).await;
                info.map_err(|error| error.into_incomplete(assignment.number))
            }
            _ => Err(Error::unexpected_response()),
        }
    }
}

impl NewDelegation {
    /// Adds each temporary prefix that is not owned yet, in place of those that it includes.
    fn list_owned_prefixes(&self) -> Result<KeyList> {
        let mut owned: Vec<_> = self.prefixes.iter().collect();
        for prefix in &self.temporary.prefixes {
            if !owned.iter().any(|outer| prefix.starts_with(*outer)) {
                owned.retain(|inner| !inner.starts_with(prefix));
                owned.push(prefix);
            }
        }
        Ok(KeyList::new(owned)?)
    }

    fn to_body(&self) -> Result<Delegate> {
        let prefixes = self.list_owned_prefixes()?;
        let EncodedLock { keys, unlocked_keys, operations, refunds } =
            self.terms.encode(&self.keys.clone()?, &prefixes)?;
        if let Some(credit) =
            iterate_credits(&refunds).find(|it| usize::from(it.source) >= keys.len())
        {
            return Err(Error::unknown_key(
                unlocked_keys.get_key(credit.source - keys.len() as u16),
            ));
        }
        let interval_ms = u64::try_from(self.checkpoint_interval.as_millis()).unwrap_or(u64::MAX);
        let checkpoint_interval_ms = u32::try_from(interval_ms).map_err(|_| {
            let limit = u32::MAX;
            Error::invalid(format!(
                "the checkpoint interval of {interval_ms} ms is above {limit} ms"
            ))
        })?;
        if let Some(timeout) =
            self.recovery_timeout.filter(|&timeout| timeout > MAX_RECOVERY_TIMEOUT)
        {
            return Err(Error::invalid(format!(
                "the recovery timeout of {} ms is above {} ms",
                timeout.as_millis(),
                MAX_RECOVERY_TIMEOUT.as_millis()
            )));
        }
        if self.random_seed.is_some() && self.program.is_none() {
            return Err(Error::invalid("random_seed needs a program"));
        }
        if self.fuel_limit.is_some() && self.program.is_none() {
            return Err(Error::invalid("fuel needs a program"));
        }
        Ok(Delegate {
            name: self.name.clone(),
            unlocked_keys,
            operations,
            refunds,
            keys,
            prefixes,
            temporary: self.temporary.clone(),
            private_prefixes: KeyList::new(&self.private_prefixes)?,
            public: self.public.clone(),
            placement: self.placement.clone(),
            duration_blocks: count_blocks(self.duration),
            checkpoint_interval_ms,
            weight: self.weight,
            has_standby: self.has_standby,
            reassigns: self.reassigns,
            recovery_timeout_ms: self.recovery_timeout.map(|timeout| timeout.as_millis() as u32),
            is_recorded: self.is_recorded,
            program: self.program.map(|terms| ProgramTerms {
                random_seed: self.random_seed,
                fuel_limit: self.fuel_limit.unwrap_or(terms.fuel_limit),
                ..terms
            }),
            affinity: None,
        })
    }
}

type OpenFuture = Pin<Box<dyn Future<Output = Result<Delegation>> + Send>>;

impl IntoFuture for HandleBuilder<NewDelegation> {
    type Output = Result<Delegation>;
    type IntoFuture = OpenFuture;

    fn into_future(self) -> OpenFuture {
        Box::pin(async move {
            let target = Target::New(Box::new(self.subject.to_body()?));
            let credential = Credential::Owner(self.client.get_key()?);
            let (client, name) = (self.client.clone(), self.subject.name.clone());
            let has_refunds = self.subject.terms.has_refunds();
            match self.open(target, credential).await {
                // The creator's timeout. A repetition must not end a match that another handle plays.
                Err(Error::Incomplete { cause: Refusal::Unavailable(message), .. }) => {
                    let end = match has_refunds {
                        true => super::unopened::abandon_unopened(&client, &name).await,
                        false => None,
                    };
                    Err(end.unwrap_or(Error::Timeout(message)))
                }
                result => result,
            }
        })
    }
}

impl IntoFuture for HandleBuilder<ExistingDelegation> {
    type Output = Result<Delegation>;
    type IntoFuture = OpenFuture;

    fn into_future(mut self) -> OpenFuture {
        Box::pin(async move {
            let (target, credential) = match &self.subject {
                ExistingDelegation::Name(name) => {
                    let number = self.client.get_delegation_by_name(name).await?.assignment.number;
                    (Target::Latest(number), Credential::Owner(self.client.get_key()?))
                }
                ExistingDelegation::Number(number) => {
                    (Target::Latest(*number), Credential::Owner(self.client.get_key()?))
                }
                ExistingDelegation::ExactNumber(number) => {
                    (Target::Exact(*number), Credential::Owner(self.client.get_key()?))
                }
                ExistingDelegation::Token(token) => {
                    let token = parse_token(token)?;
                    let (origin, slot) = match Token::decode_unverified(&token)?.access {
                        Access::Writer { origin, slot, .. } => (origin, Some(slot)),
                        Access::Observer { origin } | Access::DelayedObserver { origin, .. } => {
                            (origin, None)
                        }
                        Access::Owner { .. } | Access::Reader => {
                            return Err(Error::invalid("the token names no delegation"));
                        }
                    };
                    self.options.slot = self.options.slot.and(slot);
                    (Target::Latest(origin), Credential::Token(token))
                }
            };
            self.open(target, credential).await
        })
    }
}
