//! Ledger watches of one shard's matches, each on its own connection.

use std::cell::Cell;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use leasehold_checker::{HeldCopy, LineageId, compute_digest};
use leasehold_client::{Client, Error, ReadOptions};
use leasehold_config::Profile;
use leasehold_protocol::{DelegationNumber, KeyList, RecordSet, Sequence, WatchFilter};
use rand::Rng;
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use super::DownloadMeter;
use crate::report::Receiver;
use crate::run::{Run, lock};
use crate::sampling::{Purpose, create_generator, draw_rank};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct WatchedMatch {
    pub lineage: LineageId,
    pub keys: KeyList,
    /// The arguments of `Signers::get_owner`.
    pub owner: (u32, u64),
}

/// What a shard's generator and its watchers exchange.
#[derive(Default)]
pub struct WatchBoard {
    /// By rank.
    matches: Mutex<Vec<Weak<WatchedMatch>>>,
    copies: Mutex<Vec<(LineageId, HeldCopy)>>,
}

impl WatchBoard {
    /// Gives it a random rank.
    pub fn add_match(&self, game: &Arc<WatchedMatch>, random: &mut impl Rng) {
        let mut matches = lock(&self.matches);
        matches.push(Arc::downgrade(game));
        let last = matches.len() - 1;
        matches.swap(random.random_range(0..=last), last);
    }

    pub fn take_copies(&self) -> Vec<(LineageId, HeldCopy)> {
        std::mem::take(&mut lock(&self.copies))
    }

    fn find_match(&self, rank: usize) -> Option<Weak<WatchedMatch>> {
        let mut matches = lock(&self.matches);
        loop {
            let index = rank.checked_rem(matches.len())?;
            if matches[index].strong_count() > 0 {
                return Some(matches[index].clone());
            }
            matches.swap_remove(index);
        }
    }
}

struct Watcher {
    client: Client,
    /// Within the shard.
    rank: usize,
    has_received_block: Cell<bool>,
    is_watching: Cell<bool>,
}

pub async fn run_watchers(run: &Run, shard: u32, board: &WatchBoard) -> Result<()> {
    let (plan, scenario) = (&run.plan, &run.plan.scenario);
    let profile = Profile { key: None, ..run.environment.profile.clone() };
    // Ranks are dealt to the shards in turn, and every shard draws all of them.
    let match_count = scenario.match_groups.iter().map(|group| u64::from(group.count)).sum();
    let (mut random, shard_count) =
        (create_generator(scenario.seed, Purpose::Watchers, 0), u64::from(plan.shard_count));
    let watchers = (0..scenario.watchers.count)
        .filter_map(|_| draw_rank(&mut random, match_count, scenario.watchers.skew))
        .filter(|rank| rank % shard_count == u64::from(shard))
        .map(|rank| {
            let (client, rank) = (Client::new(&profile)?, (rank / shard_count) as usize);
            Ok(Watcher {
                client,
                rank,
                has_received_block: false.into(),
                is_watching: false.into(),
            })
        });
    let (watchers, reader) = (watchers.collect::<Result<Vec<_>>>()?, &Client::new(&profile)?);
    let mut tasks = FuturesUnordered::from_iter(watchers.iter().map(|watcher| {
        // Most initial matches have their delegations by then.
        let start = plan.timeline.window.start as f64 * random.random_range(0.3..0.5);
        async move {
            sleep(run.clock.get_time_until(start as u64)).await;
            loop {
                if let Err(error) = watcher.follow_match(run, reader, board).await {
                    let mut partial = lock(&run.partial);
                    match error.get_code() {
                        "unavailable" | "gap" if scenario.has_faults() => {
                            partial.add_count("watches_interrupted", 1);
                        }
                        _ => partial.add_failure(format!("a watch failed: {error}")),
                    }
                }
                watcher.is_watching.set(false);
                sleep(POLL_INTERVAL).await;
            }
        }
    }));
    let (mut download, mut is_warming_up) = (DownloadMeter::new(Receiver::Watcher), true);
    while !run.is_over() && !run.is_drained(run.clock.read()) {
        tokio::select! {
            Some(()) = tasks.next() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
        let byte_count = watchers.iter().map(|watcher| watcher.client.count_received_bytes()).sum();
        let watcher_count = watchers.iter().filter(|watcher| watcher.is_watching.get()).count();
        let (now, mut partial) = (run.clock.read(), lock(&run.partial));
        download.record_sample(&plan.timeline, now, (byte_count, watcher_count), &mut partial);
        if now >= plan.timeline.window.start && std::mem::take(&mut is_warming_up) {
            for _ in watchers.iter().filter(|watcher| !watcher.has_received_block.get()) {
                partial.add_failure("a watcher got no block within warmup_s");
            }
        }
    }
    Ok(())
}

impl Watcher {
    /// Returns once the match has ended. The first values come from a read with `reader`.
    async fn follow_match(
        &self,
        run: &Run,
        reader: &Client,
        board: &WatchBoard,
    ) -> Result<(), Error> {
        let Some(subject) = board.find_match(self.rank) else { return Ok(()) };
        let Some((lineage, keys, (group, turn))) =
            subject.upgrade().map(|game| (game.lineage, game.keys.clone(), game.owner))
        else {
            return Ok(());
        };
        let is_private = run.plan.scenario.match_groups[group as usize].private_fraction > 0.0;
        let authorize = |client: &Client| match is_private {
            true => client.with_key(run.environment.signers.get_owner(group, turn).clone()),
            false => client.clone(),
        };
        let first =
            authorize(reader).read_with_options(keys.clone(), ReadOptions::default()).await?;
        // Another match may have the records once this one has ended.
        let first_lock =
            first.records.metadata[0].delegation.filter(|_| subject.strong_count() > 0);
        let Some((number, _)) = first_lock else { return Ok(()) };
        let filter = WatchFilter::Delegation(number);
        let mut watch = authorize(&self.client).watch(filter, Some(first.height)).await?;
        let indexes = FxHashMap::from_iter(keys.iter().zip(0..));
        let mut values = first.records.values;
        while subject.strong_count() > 0 {
            let block = watch.next_block().await?;
            self.has_received_block.set(true);
            self.is_watching.set(true);
            for (key, value) in block.keys.iter().zip(block.records.values.iter()) {
                if let Some(&index) = indexes.get(key.as_str()) {
                    values.set_value(index, value);
                }
            }
            // In the block of an end, a direct write may already have changed a record.
            if let Some(info) = block.delegations.iter().find(|info| info.end.is_none()) {
                let copy = describe_copy(info.assignment.number, info.committed_sequence, &values);
                lock(&board.copies).push((lineage, copy));
            }
        }
        Ok(())
    }
}

fn describe_copy(number: DelegationNumber, sequence: Sequence, values: &RecordSet) -> HeldCopy {
    let digest = compute_digest(values.iter());
    HeldCopy { delegation: number.0, sequence: sequence.0, digest, player: None }
}
