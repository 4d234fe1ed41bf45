//! A game server that plays one match after another from its own memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use leasehold_client::protocol::Error as Refusal;
use leasehold_client::{Applied, Client, Delegation, Error, State, Transaction};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::accounts::{Account, TREASURY, get_account_key, get_wallet_key};
use crate::{Run, TIMEOUT};

const PLAYER_COUNT: usize = 3;
const MAX_PLAYER_COUNT: usize = 5;
const UNIT_COUNT: usize = 5;
const PURCHASE_PRICE: u64 = 2;
const ENTRY_FEE: u64 = 10;
const LATE_FEE: u64 = 4;
pub const RAKE: u64 = 1;
/// A server that resumes by itself waits this long, so that the marketplace gets to trade first.
const RESUME_DELAY: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    Replay,
    AutomaticResume,
    DelayedResume,
}

/// What a game server knows about its match.
struct Match {
    name: String,
    recovery: Recovery,
    /// Those that pay an entry fee.
    wallets: Vec<usize>,
    accounts: Vec<(String, Account)>,
    pool_key: String,
    pool: u64,
    /// The keys of the live units, each of which holds one gold.
    units: VecDeque<String>,
    /// Those whose ledger transaction took effect.
    joins: Vec<Join>,
}

/// A player joins, one of the match's wallets buys from another, and pays a fee into the match.
struct Join {
    key: String,
    buyer: usize,
    seller: usize,
}

pub async fn run_game_server(
    run: Arc<Run>,
    client: Client,
    index: usize,
    mut random: StdRng,
) -> Result<()> {
    let recovery =
        [Recovery::Replay, Recovery::AutomaticResume, Recovery::DelayedResume][index % 3];
    for match_index in (0..).take_while(|_| run.is_running()) {
        let name = format!("economy/match/{index}/{match_index}");
        let mut game = Match {
            pool_key: format!("{name}/pool"),
            name,
            recovery,
            wallets: sample(&mut random, run.population.wallet_count, PLAYER_COUNT).into_vec(),
            accounts: Vec::new(),
            pool: 0,
            units: VecDeque::new(),
            joins: Vec::new(),
        };
        let start = game.start_match(&run, &client, &mut random);
        let started = run.progress.track_step((&game.name, "its start"), None, start).await;
        let committed_count = match started {
            Ok(handle) => {
                run.count_event("matches");
                handle.set_auto_resume(recovery != Recovery::DelayedResume);
                game.play_match(&run, &handle, &mut random).await?
            }
            Err(Error::Refused(Refusal::Delegated { .. })) => continue,
            // It reverted before it opened, and a trade took its records.
            Err(Error::Ended(_)) => 0,
            Err(error) => bail!("{} did not start: {error}", game.name),
        };
        run.committed_counts.lock().unwrap().insert(game.name, committed_count);
    }
    Ok(())
}

impl Match {
    /// Some matches lock one of their wallets, so that credits to it are held.
    async fn start_match(
        &self,
        run: &Run,
        client: &Client,
        random: &mut StdRng,
    ) -> Result<Delegation, Error> {
        let accounts = sample(random, run.population.account_count, PLAYER_COUNT);
        let locked_wallet = random.random_bool(0.25).then(|| get_wallet_key(self.wallets[0]));
        let keys = accounts
            .iter()
            .map(get_account_key)
            .chain([self.pool_key.clone(), self.get_late_pool_key()]);
        let mut builder = client.delegate(&self.name).keys(keys.chain(locked_wallet));
        for &wallet in &self.wallets {
            builder = builder.fee(get_wallet_key(wallet), &self.pool_key, ENTRY_FEE);
        }
        let units = format!("{}/unit/", self.name);
        let builder = match random.random() {
            true => builder.temporary(&units).remainder(&units, "economy/remainders"),
            false => builder.prefix(units),
        };
        let builder = builder.standby(random.random_bool(0.3)).reassign(random.random_bool(0.3));
        builder.auto_resume(true).replay(self.recovery == Recovery::Replay).await
    }

    fn get_late_pool_key(&self) -> String {
        format!("{}/late-pool", self.name)
    }

    fn load_state(&mut self, state: &State) {
        let accounts = state.iter().filter(|(key, _)| key.contains("/account/"));
        self.accounts = accounts.map(|(key, it)| (key.to_owned(), Account::decode(it))).collect();
        let units = state.keys.iter().filter(|key| key.contains("/unit/"));
        self.units = units.map(str::to_owned).collect();
        self.pool = state.get_integer(&self.pool_key).expect("the pool is an integer");
    }

    /// Returns the number of transactions that the SDK reported as committed.
    async fn play_match(
        &mut self,
        run: &Run,
        handle: &Delegation,
        random: &mut StdRng,
    ) -> Result<u64> {
        self.load_state(handle.get_snapshot());
        let (first_number, name, progress) =
            (handle.get_number(), self.name.clone(), &run.progress);
        let (tick_count, mut applied) = (random.random_range(50..300), Vec::<Applied>::new());
        let is_finished = loop {
            let result = if applied.len() < tick_count && run.is_running() {
                tokio::time::sleep(run.tick_interval).await;
                if self.accounts.len() < MAX_PLAYER_COUNT && random.random_bool(0.01) {
                    let join = self.add_player(run, handle, random);
                    progress.track_step((&name, "a join"), Some(handle), join).await?;
                }
                let tick = handle.apply(self.play_tick(run, random));
                let result = progress.track_step((&name, "an ack"), Some(handle), tick).await;
                result.map(|tick| applied.push(tick))
            } else {
                let finish = self.finish_match(run, handle, random);
                match progress.track_step((&name, "its finish"), Some(handle), finish).await {
                    Ok(()) => break true,
                    error => error,
                }
            };
            match result {
                Ok(()) => continue,
                Err(Error::RolledBack(_)) => run.count_event("rollbacks"),
                Err(Error::Ended(_) | Error::Conflict(_)) => {}
                Err(error) => bail!("delegation {} failed: {error}", handle.get_number()),
            }
            if self.recovery == Recovery::DelayedResume {
                tokio::time::sleep(RESUME_DELAY).await;
            }
            handle.acknowledge_rollback();
            match progress.track_step((&name, "a resume"), Some(handle), handle.resume()).await {
                Ok(state) => self.load_state(&state),
                Err(Error::Conflict(_)) => break false,
                Err(error) => bail!("delegation {} did not resume: {error}", handle.get_number()),
            }
        };
        if handle.get_number() != first_number {
            run.count_event("successors");
        }
        run.count_event(if is_finished { "finished matches" } else { "refunded matches" });
        if is_finished {
            self.record_late_fees(run, handle).await?;
        }
        let mut committed_count = u64::from(is_finished);
        for tick in applied {
            match progress.track_step((&name, "a commit"), Some(handle), tick.committed()).await {
                Ok(_) => committed_count += 1,
                Err(Error::RolledBack(_)) => run.count_event("ticks rolled back"),
                Err(error) => bail!("an applied transaction ended with: {error}"),
            }
        }
        Ok(committed_count)
    }

    async fn submit_join(&self, handle: &Delegation, index: usize) -> Result<Arc<State>, Error> {
        let Join { key, buyer, seller } = &self.joins[index];
        let [buyer, seller] = [*buyer, *seller].map(get_wallet_key);
        let purchase = Transaction::new().credit(&buyer, seller, PURCHASE_PRICE);
        let request = handle.add_keys([key]).transaction(purchase).request_id(index.to_string());
        request.fee(buyer, self.get_late_pool_key(), LATE_FEE).await
    }

    async fn add_player(
        &mut self,
        run: &Run,
        handle: &Delegation,
        random: &mut StdRng,
    ) -> Result<()> {
        let key = get_account_key(random.random_range(0..run.population.account_count));
        let (buyer, seller) =
            (self.wallets[1], random.random_range(0..run.population.wallet_count));
        self.joins.push(Join { key: key.clone(), buyer, seller });
        let started_at = Instant::now();
        let result = self.submit_join(handle, self.joins.len() - 1).await;
        ensure!(started_at.elapsed() < TIMEOUT, "a join of {} timed out: {result:?}", self.name);
        match result {
            Ok(state) => self.accounts.push((key.clone(), Account::decode(state.get_value(&key)))),
            // The purchase took effect. The player is in the state that follows the rollback.
            Err(Error::Incomplete { .. }) => run.count_event("incomplete joins"),
            Err(Error::Refused(Refusal::JoinRefunded { .. })) => run.count_event("refunded joins"),
            Err(Error::Refused(
                Refusal::Delegated { .. } | Refusal::StaleDelegation(_) | Refusal::Ending(_),
            )) => {
                self.joins.pop();
                return Ok(());
            }
            Err(error) => bail!("{key} did not join {}: {error}", self.name),
        }
        run.record_payments([(buyer, -(PURCHASE_PRICE as i64)), (seller, PURCHASE_PRICE as i64)]);
        run.count_event("joins");
        Ok(())
    }

    /// Repeats each join of the finished match, which charges nothing, and tells whether its fee stayed.
    async fn record_late_fees(&self, run: &Run, handle: &Delegation) -> Result<()> {
        for (index, join) in self.joins.iter().enumerate() {
            match self.submit_join(handle, index).await {
                Err(Error::Refused(Refusal::AlreadyAdded { .. })) => {
                    run.record_payments([(join.buyer, -(LATE_FEE as i64))]);
                    run.count_event("late fees");
                }
                Err(Error::Refused(Refusal::JoinRefunded { .. })) => {}
                result => bail!("a repeated join of {} gave {result:?}", self.name),
            }
        }
        Ok(())
    }

    fn play_tick(&mut self, run: &Run, random: &mut StdRng) -> Transaction {
        let indexes = sample(random, self.accounts.len(), 2);
        let [(giver_key, giver), (receiver_key, receiver)] = (self.accounts)
            .get_disjoint_mut([indexes.index(0), indexes.index(1)])
            .expect("the indexes differ");
        giver.give_item(receiver, random);
        // Overwrites alone would converge on the memory's totals, even from stale memory. The stake
        // goes through a unit into the pool, so one stale, lost or repeated tick changes the total.
        giver.gold -= 1;
        let unit = format!("{}/unit/{:x}", self.name, random.random::<u64>());
        let mut tick = Transaction::new().add(&unit, 1);
        tick = tick.put(giver_key, giver.encode()).put(receiver_key, receiver.encode());
        self.units.push_back(unit);
        if self.units.len() > UNIT_COUNT
            && let Some(oldest) = self.units.pop_front()
        {
            self.pool += 1;
            tick = tick.transfer(&oldest, &self.pool_key, 1).delete(oldest);
        }
        if self.accounts.len() > 2 && random.random_bool(0.01) {
            run.count_event("leaves");
            tick = tick.release(self.accounts.swap_remove(indexes.index(1)).0);
        }
        tick
    }

    /// Pays the rake. The prize is paid with it, or else by the payout service.
    async fn finish_match(
        &self,
        run: &Run,
        handle: &Delegation,
        random: &mut StdRng,
    ) -> Result<(), Error> {
        let (winner, prize) =
            (self.wallets[random.random_range(0..PLAYER_COUNT)], self.pool - RAKE);
        let (pool, wallet) = (&self.pool_key, get_wallet_key(winner));
        let mut last = Transaction::new().credit(pool, TREASURY, RAKE);
        if random.random_bool(0.7) {
            last = last.credit(pool, &wallet, prize).delete(pool);
        }
        handle.finish_with_result(last, wallet.as_bytes()).await?;
        let fees = self.wallets.iter().map(|&wallet| (wallet, -(ENTRY_FEE as i64)));
        run.record_payments(fees.chain([(winner, prize as i64)]));
        Ok(())
    }
}
