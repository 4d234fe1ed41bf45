//! A shard's side of its audiences: the copies of its players, the matches that it broadcasts to
//! spectators, and those that it offers to watchers.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use anyhow::Result;
use leasehold_checker::{Event, HeldCopy, LineageId, Nanos, PLAYER_COUNT};
use leasehold_client::{
    self as client, Client, ClientOptions, EventStream, HandleBuilder, TaggedEvent, Transaction,
};
use rand::Rng;

use super::Generator;
use super::matches::{Match, MatchId, Session};
use crate::audience::{Broadcast, DownloadMeter, WatchBoard, WatchedMatch, update_copy};
use crate::clock::SECOND;
use crate::report::{Partial, Receiver};
use crate::run::Run;
use crate::scenario::MatchGroup;

/// A match that ends sooner is not broadcast.
const MIN_BROADCAST_DURATION: Nanos = 3 * SECOND;

/// The match of the spectators with one rank.
struct BroadcastSlot {
    rank: u32,
    subject: Option<(MatchId, LineageId)>,
    /// Two writes of its record in flight could apply in either order.
    is_writing: bool,
}

/// Subscribed players have their own client, whose download is theirs alone.
struct Players {
    client: Client,
    stream: Rc<EventStream>,
    download: DownloadMeter,
}

pub struct Audiences {
    players: Option<Players>,
    broadcasts: Vec<BroadcastSlot>,
    watch_board: Option<Arc<WatchBoard>>,
}

pub fn configure_connection<T>(builder: HandleBuilder<T>, group: &MatchGroup) -> HandleBuilder<T> {
    let interval = Duration::from_millis(group.update_interval_ms.into());
    if group.has_subscribed_players() {
        builder.dedicated_connection().subscribe().update_interval(interval)
    } else if group.client.has_players() {
        builder.dedicated_connection()
    } else {
        builder
    }
}

impl Audiences {
    pub fn new(
        run: &Run,
        shard: u32,
        options: ClientOptions,
        watch_board: Option<Arc<WatchBoard>>,
    ) -> Result<Self> {
        let scenario = &run.plan.scenario;
        let has_players = scenario.match_groups.iter().any(MatchGroup::has_subscribed_players);
        let client = has_players.then(|| Client::with_options(&run.environment.profile, options));
        let players = client.transpose()?.map(|client| Players {
            stream: Rc::new(client.create_event_stream()),
            download: DownloadMeter::new(Receiver::Player),
            client,
        });
        let rank_count = scenario.spectators.match_count * u32::from(scenario.spectators.count > 0);
        let ranks = (shard..rank_count).step_by(run.plan.shard_count as usize);
        let broadcasts = ranks.map(|rank| BroadcastSlot { rank, subject: None, is_writing: false });
        Ok(Self { players, broadcasts: broadcasts.collect(), watch_board })
    }

    /// Returns whether there were any.
    pub fn poll_player_events(
        &self,
        context: &mut Context,
        events: &mut VecDeque<TaggedEvent>,
    ) -> bool {
        let players = self.players.as_ref();
        players.is_some_and(|players| players.stream.poll_events(context, events).is_ready())
    }

    pub fn offer_to_watchers(
        &self,
        session: &mut Session,
        owner: (u32, u64),
        random: &mut impl Rng,
    ) {
        if let Some(board) = &self.watch_board {
            let (lineage, keys) = (session.lineage, session.keys.clone());
            board.add_match(
                session.watched.insert(WatchedMatch { lineage, keys, owner }.into()),
                random,
            );
        }
    }
}

impl Session {
    /// Returns the player's copy, if `event` has changed it.
    pub fn update_copy(
        &mut self,
        player: usize,
        event: &client::Event,
        statistics: &mut Partial,
    ) -> Option<HeldCopy> {
        let copy = update_copy(&mut self.writers[player].copy, event, statistics)?;
        Some(HeldCopy { player: Some(player as u8), ..copy })
    }
}

impl Generator<'_> {
    pub(super) fn select_client(&self, group: &MatchGroup) -> (&Client, Rc<EventStream>) {
        match self.audiences.players.as_ref().filter(|_| group.has_subscribed_players()) {
            Some(players) => (&players.client, players.stream.clone()),
            None => (&self.client, self.stream.clone()),
        }
    }

    pub(super) fn update_audiences(&mut self) {
        let plan = &self.run.plan;
        if let Some(Players { client, download, .. }) = &mut self.audiences.players {
            let has_players = |game: &Match| {
                plan.scenario.match_groups[game.group as usize].has_subscribed_players()
                    && game.session.as_ref().is_some_and(Session::is_open)
            };
            let match_count = self.matches.values().filter(|game| has_players(game)).count();
            let sample = (client.count_received_bytes(), match_count * PLAYER_COUNT);
            download.record_sample(&plan.timeline, self.now, sample, &mut self.output.statistics);
        }
        let copies = self.audiences.watch_board.as_ref().map(|board| board.take_copies());
        for (lineage, copy) in copies.into_iter().flatten() {
            self.record_event(Event::Copied { lineage, copy });
        }
        if !self.is_stopping {
            (0..self.audiences.broadcasts.len())
                .for_each(|index| _ = self.replace_broadcast(index));
        }
    }

    /// Names another match in the record of a rank whose match has ended.
    fn replace_broadcast(&mut self, index: usize) -> Option<()> {
        let (plan, slots) = (&self.run.plan, &self.audiences.broadcasts);
        let is_live = |(id, lineage)| {
            let game = self.matches.get(&id).filter(|game| game.ended_at.is_none());
            game.and_then(|game| game.session.as_ref()).is_some_and(|s| s.lineage == lineage)
        };
        if slots[index].is_writing || slots[index].subject.is_some_and(is_live) {
            return None;
        }
        let taken_ids = Vec::from_iter(slots.iter().filter_map(|slot| Some(slot.subject?.0)));
        let earliest_end = self.now + MIN_BROADCAST_DURATION;
        let id = self.choose_match(0.0, |game| {
            plan.scenario.match_groups[game.group as usize].ticks_per_s > 0.0
                && game.ended_at.is_none()
                && game.end_at >= earliest_end
                && game.session.as_ref().is_some_and(Session::is_open)
                && !taken_ids.contains(&game.id)
        })?;
        let (game, slot) = (&self.matches[&id], &mut self.audiences.broadcasts[index]);
        let (session, owner) = (game.session.as_ref()?, (game.group, id + u64::from(self.shard)));
        let origin = session.get_owner_handle()?.get_placement().assignment.origin;
        let value = serde_json::to_vec(&Broadcast { origin, owner }).expect("it is valid JSON");
        let transaction = Transaction::new().put(plan.format_broadcast_key(slot.rank), value);
        let lineage = session.lineage;
        (slot.subject, slot.is_writing) = (Some((id, lineage)), true);
        self.record_event(Event::Broadcast { lineage });
        let writer = self.client.with_key(self.run.environment.signers.writer.clone());
        self.start_request(async move { writer.write(transaction).await }, move |this, result| {
            let slot = &mut this.audiences.broadcasts[index];
            slot.is_writing = false;
            if let Err(error) = result {
                slot.subject = None;
                this.output.count_error("broadcast", &error);
            }
        });
        Some(())
    }
}
