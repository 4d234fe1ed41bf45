//! Follows the lineages that spectators observe, through the same client core as every SDK.

mod endings;
mod freshness;
mod lineage;
mod mirror;
mod outcome;
mod recording;
mod rights;
mod spectator;
mod upstream;

use std::time::Duration;

use bytes::Bytes;
use leasehold_client_core::{AddressScope, CallResult, Core, CoreConfig, Credential, HandleId};
use leasehold_protocol::wire::{RelayResponse, RelayStatus, RequestId, encode_value};
use leasehold_protocol::{ChainId, DelegationNumber, Error, Query, Time, VersionRange};
use rustc_hash::{FxHashMap, FxHashSet};

use self::freshness::Renewals;
use self::lineage::Lineage;
use self::rights::{QUERY_OPTIONS, Rights};
use crate::{Command, LineageKey, Request, SpectatorId, encode_refusal};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

pub struct HubConfig {
    pub name: String,
    pub chain_id: ChainId,
    pub voter_count: usize,
    /// Their node indexes follow those of the voters.
    pub archive_count: usize,
    pub shard_count: usize,
    pub max_spectators: usize,
    pub seed: [u8; 32],
}

/// What a lineage's query looks up.
#[derive(Clone, Copy)]
enum Purpose {
    Owner,
    Ending(DelegationNumber),
    Resumable,
    Conflict,
    Recording,
}

/// Everything that a lineage can act on.
struct Context {
    now: Time,
    core: Core,
    rights: Rights,
    renewals: Renewals,
    /// The lineage of each handle and of each spectator.
    handles: FxHashMap<HandleId, LineageKey>,
    spectators: FxHashMap<SpectatorId, LineageKey>,
    /// The lineage of each pending query.
    queries: FxHashMap<RequestId, (LineageKey, Purpose)>,
    /// By shard.
    commands: Vec<Vec<Command>>,
}

impl Context {
    fn start_query(
        &mut self,
        key: LineageKey,
        purpose: Purpose,
        query: Query,
        credential: Option<Credential>,
    ) {
        let request =
            self.core.start_query(self.now, query, credential, Default::default(), QUERY_OPTIONS);
        self.queries.insert(request, (key, purpose));
    }

    fn send_command(&mut self, id: SpectatorId, command: Command) {
        self.commands[id.shard].push(command);
    }

    fn close_spectator(&mut self, id: SpectatorId, payload: Bytes) {
        self.spectators.remove(&id);
        self.send_command(id, Command::Close(id, payload));
    }
}

/// A driver connects [`get_core`](Self::get_core) to the ledger and the executors. After each batch of
/// input or requests, and at the core's deadline, it calls [`advance`](Self::advance), and then passes
/// on the commands and the core's actions.
pub struct Hub {
    name: String,
    max_spectators: usize,
    has_archives: bool,
    context: Context,
    lineages: FxHashMap<LineageKey, Lineage>,
    /// The lineages that `advance` must visit.
    changed: FxHashSet<LineageKey>,
    next_tick: Time,
    /// The spectators that it had no room for, and those that were interrupted and observed again.
    pub refusal_count: u64,
    pub interruption_count: u64,
}

fn create_staleness_error() -> Error {
    let message = "the relay has had no block for one lease TTL, so it cannot check tokens";
    Error::Unavailable(message.to_owned())
}

impl Hub {
    pub fn new(config: HubConfig, now: Time) -> Self {
        let HubConfig {
            name,
            chain_id,
            voter_count,
            archive_count,
            shard_count,
            max_spectators,
            seed,
        } = config;
        let core_config = CoreConfig {
            chain_id,
            node_count: voter_count,
            archive_count,
            connections_per_executor: 1,
            seed,
        };
        let (rights, renewals, handles, spectators, queries, lineages, changed) =
            Default::default();
        let (mut core, commands) = (Core::new(core_config, now), vec![Vec::new(); shard_count]);
        core.set_address_scope(AddressScope::Peer);
        Self {
            name,
            max_spectators,
            has_archives: archive_count > 0,
            context: Context {
                now,
                core,
                rights,
                renewals,
                handles,
                spectators,
                queries,
                commands,
            },
            lineages,
            changed,
            next_tick: now,
            refusal_count: 0,
            interruption_count: 0,
        }
    }

    pub fn get_core(&mut self) -> &mut Core {
        &mut self.context.core
    }

    pub fn take_commands(&mut self, shard: usize) -> Vec<Command> {
        std::mem::take(&mut self.context.commands[shard])
    }

    pub fn get_status(&self) -> RelayStatus {
        RelayStatus {
            name: self.name.clone(),
            height: self.context.rights.height,
            is_current: self.context.rights.is_current(self.context.now),
            spectator_count: self.context.spectators.len() as u32,
            max_spectators: self.max_spectators.try_into().unwrap_or(u32::MAX),
            delegation_count: self.lineages.len() as u32,
            versions: VersionRange::SUPPORTED,
        }
    }

    pub fn handle_request(&mut self, now: Time, id: SpectatorId, request: Request) {
        self.set_time(now);
        let key = self.context.spectators.get(&id).copied();
        let lineage = key.and_then(|key| self.lineages.get_mut(&key));
        match (request, lineage) {
            (Request::Observe { token, start }, lineage) => {
                // An interrupted spectator has had only this relay's messages.
                let is_from_other_relay = lineage.is_none() && start.position.is_some();
                if let Some(lineage) = lineage {
                    lineage.remove_spectator(id);
                    self.context.spectators.remove(&id);
                    self.interruption_count += 1;
                }
                if let Err(error) = self.check_admission(token.key) {
                    return self.context.close_spectator(id, encode_refusal(error));
                }
                let (context, key) = (&mut self.context, token.key);
                context.spectators.insert(id, key);
                (self.lineages.entry(key).or_insert_with(|| Lineage::new(context, key)))
                    .add_spectator(id, (token, now), start, is_from_other_relay);
                self.changed.insert(key);
            }
            (Request::Read, Some(lineage)) => {
                lineage.start_read(id);
                self.changed.extend(key);
            }
            (Request::RenewToken(token), Some(lineage)) => {
                lineage.renew_token(&mut self.context, id, token);
                self.changed.extend(key);
            }
            (Request::Leave, Some(lineage)) => {
                lineage.remove_spectator(id);
                self.context.spectators.remove(&id);
            }
            (Request::Status, _) => {
                let payload = encode_value(&RelayResponse::Status(Box::new(self.get_status())));
                self.context.send_command(id, Command::Close(id, payload.into()));
            }
            (Request::Read | Request::RenewToken(_) | Request::Leave, None) => {}
        }
    }

    fn check_admission(&mut self, key: LineageKey) -> Result<(), Error> {
        if key.is_delayed() && !self.has_archives {
            let message =
                "the relay's configuration has no `archives`, so it serves no delayed token";
            return Err(Error::Unavailable(message.to_owned()));
        }
        if self.context.spectators.len() >= self.max_spectators {
            self.refusal_count += 1;
            let reason = format!("the relay has its limit of {} spectators", self.max_spectators);
            return Err(Error::Overloaded { reason, retry_after_ms: 0 });
        }
        self.context
            .rights
            .is_current(self.context.now)
            .then_some(())
            .ok_or_else(create_staleness_error)
    }

    /// Precedes all output, so that a relay which was paused sends nothing under outdated rights.
    fn set_time(&mut self, now: Time) {
        let was_current = self.context.rights.is_current(self.context.now);
        self.context.now = now;
        if was_current && !self.context.rights.is_current(now) {
            tracing::warn!("no block for one lease TTL: sending all spectators to other relays");
            for (_, lineage) in self.lineages.drain() {
                lineage.release(&mut self.context, create_staleness_error());
            }
        }
    }

    pub fn advance(&mut self, now: Time) {
        self.set_time(now);
        self.context.core.handle_timeout(now);
        self.context.rights.start_due_poll(now, &mut self.context.core);
        self.context.renewals.start_due_poll(now, &mut self.context.core);
        self.handle_replies();
        self.handle_events();
        if now >= self.next_tick {
            self.next_tick = now + TICK_INTERVAL;
            self.lineages.values_mut().for_each(|lineage| lineage.handle_tick(now));
            self.changed.extend(self.lineages.keys());
            self.context.commands.iter_mut().for_each(|commands| commands.push(Command::Tick));
        }
        for key in self.changed.drain() {
            let Some(lineage) = self.lineages.get_mut(&key) else { continue };
            match lineage.failure.take() {
                None => lineage.advance(&mut self.context),
                Some(error) => {
                    tracing::debug!(?key, %error, "left a delegation");
                    let lineage = self.lineages.remove(&key).expect("it has just been found");
                    lineage.release(&mut self.context, error);
                }
            }
        }
    }

    fn handle_replies(&mut self) {
        let context = &mut self.context;
        while let Some((request, reply)) = context.core.poll_reply() {
            if context.rights.is_pending(request) {
                context.rights.complete_poll(reply);
                self.lineages.values_mut().for_each(|lineage| lineage.check_tokens(context));
            } else if context.renewals.is_pending(request) {
                context.renewals.complete_poll(reply);
            } else if let Some((key, purpose)) = context.queries.remove(&request)
                && let Some(lineage) = self.lineages.get_mut(&key)
            {
                lineage.handle_reply(context, purpose, reply);
                self.changed.insert(key);
            }
        }
        while let Some((handle, result)) = context.core.poll_call_result() {
            if let (CallResult::TokenRenewed(result), Some(&key)) =
                (result, context.handles.get(&handle))
                && let Some(lineage) = self.lineages.get_mut(&key)
            {
                lineage.complete_renewal(result.is_err());
                self.changed.insert(key);
            }
        }
    }

    fn handle_events(&mut self) {
        let events: Vec<_> = self.context.core.drain_events().collect();
        for (index, (handle, event)) in events.iter().enumerate() {
            if let Some(&key) = self.context.handles.get(handle)
                && let Some(lineage) = self.lineages.get_mut(&key)
            {
                let next = events.get(index + 1).filter(|(next_handle, _)| next_handle == handle);
                lineage.handle_event(&mut self.context, event, next.map(|(_, event)| event));
                self.changed.insert(key);
            }
        }
    }
}
