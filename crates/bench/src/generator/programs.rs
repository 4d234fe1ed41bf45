//! Counts the ticks that programs run, from what their clients receive.
//!
//! The executor skips a tick that is more than a period late, so each one that ran was on time.

use anyhow::{Context, Result};
use leasehold_checker::{ClientShape, Nanos, PLAYER_COUNT};
use leasehold_client::{Client, Update};
use leasehold_skirmish::MODULE;

use super::Generator;
use super::matches::MatchId;
use crate::report::Metric;
use crate::run::Run;

#[derive(Default)]
pub struct TimerProgress {
    /// The sequence of the last ack or snapshot of a match's only writer.
    sequence: Option<u64>,
    /// The ticks that players have received, beyond those that were counted.
    received_count: usize,
    /// When tick 0 was due, as estimated from the tick that arrived soonest. It may be negative.
    origin: Option<i64>,
}

impl TimerProgress {
    pub fn restart_at(&mut self, sequence: u64) {
        (self.sequence, self.origin) = (Some(sequence), None);
    }

    fn estimate_due_time(&mut self, tick: u64, ticks_per_s: f64, received_at: Nanos) -> Nanos {
        let offset = (tick as f64 * 1e9 / ticks_per_s) as i64;
        let origin = self.origin.unwrap_or(i64::MAX).min(received_at as i64 - offset);
        self.origin = Some(origin);
        (origin + offset) as Nanos
    }
}

/// Every shard may deploy, since repeating a deployment changes nothing.
pub(super) async fn deploy_programs(run: &Run, client: &Client) -> Result<()> {
    let groups = std::iter::zip(&run.plan.scenario.match_groups, &run.environment.signers.owners);
    let owners = groups.filter(|(group, _)| group.client.has_program()).flat_map(|(_, keys)| keys);
    let deployments =
        owners.map(async |key| client.with_key(key.clone()).deploy_program(MODULE).await);
    futures_util::future::try_join_all(deployments).await.context("cannot deploy the game")?;
    Ok(())
}

impl Generator<'_> {
    /// Counts the ticks that become due in the period of one input.
    pub(super) fn schedule_timer_ticks(&mut self, id: MatchId, scheduled_at: Nanos) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let group = &self.run.plan.scenario.match_groups[game.group as usize];
        let due = game.scheduled_timer_ticks + (group.ticks_per_s / group.get_sends_per_s()) as f32;
        game.scheduled_timer_ticks = due.fract();
        if let Some(bucket) = self.output.get_measured_bucket(&self.run.plan.timeline, scheduled_at)
        {
            bucket.scheduled_ticks += due as u64;
        }
    }

    /// With one writer, the sequences between two acks are ticks.
    pub(super) fn count_ticks_before_ack(&mut self, id: MatchId, last_sequence: u64, count: u32) {
        let session = self.matches.get_mut(&id).and_then(|game| game.session.as_mut());
        let Some(session) = session.filter(|s| s.source.client == ClientShape::Program) else {
            return;
        };
        let previous = session.timer.sequence.replace(last_sequence).unwrap_or(last_sequence);
        let (tick_count, record_count) =
            (last_sequence.saturating_sub(previous + u64::from(count)), session.records.len());
        self.count_timer_ticks(tick_count, record_count, self.now);
    }

    /// A tick counts once every player has received it, for the time at which it was due.
    pub(super) fn handle_update(&mut self, id: MatchId, writer_index: usize, update: &Update) {
        let Some(game) = self.matches.get_mut(&id) else { return };
        let Some(session) = &mut game.session else { return };
        let observed = &mut session.writers[writer_index].observed_sequence;
        // An addition of keys has the sequence of the preceding transaction.
        let step = u64::from(update.addition.is_none());
        if update.sequence != std::mem::replace(observed, update.sequence.0) + step {
            self.output.statistics.add_failure("a subscriber's updates skipped a sequence");
        }
        let Some(tick) = update.tick else { return };
        let ticks_per_s = self.run.plan.scenario.match_groups[game.group as usize].ticks_per_s;
        let due_at = session.timer.estimate_due_time(tick, ticks_per_s, self.now);
        let received_count = session.timer.received_count + 1;
        session.timer.received_count = received_count % PLAYER_COUNT;
        let (is_live, record_count) = (game.ended_at.is_none(), session.records.len());
        if received_count == PLAYER_COUNT && is_live {
            self.count_timer_ticks(1, record_count, due_at);
            if let Some(bucket) = self.output.get_measured_bucket(&self.run.plan.timeline, due_at) {
                bucket.samples.record(Metric::TickDelivery, self.now - due_at);
            }
        }
    }

    fn count_timer_ticks(&mut self, tick_count: u64, record_count: usize, time: Nanos) {
        if let Some(bucket) = self.output.get_measured_bucket(&self.run.plan.timeline, time) {
            bucket.acknowledged_ticks += tick_count;
            bucket.acknowledged_updates += tick_count * record_count as u64;
        }
    }
}
