//! The records of the economy. Each holds 64-bit integers: its gold, and in an account then the IDs
//! of its items. Game servers and the marketplace overwrite whole accounts with values that they
//! computed, so any write from stale state changes a total.

use anyhow::Result;
use leasehold_client::{Client, Transaction};
use rand::Rng;

pub const PREFIX: &str = "economy/";
pub const TREASURY: &str = "economy/treasury";
pub const WALLET_PREFIX: &str = "economy/wallet/";
/// Of each account and of each wallet.
pub const INITIAL_GOLD: u64 = 1_000_000;

/// The numbers of records of each kind.
#[derive(Clone, Copy)]
pub struct Population {
    /// Every second account starts with an item.
    pub account_count: usize,
    /// So few that a wallet often pays into several matches at once.
    pub wallet_count: usize,
}

impl Population {
    pub fn new(match_count: usize) -> Self {
        Self { account_count: 12 * match_count, wallet_count: 2 * match_count }
    }

    pub fn count_gold(self) -> u64 {
        (self.account_count + self.wallet_count) as u64 * INITIAL_GOLD
    }

    pub fn count_items(self) -> usize {
        self.account_count.div_ceil(2)
    }

    pub async fn create_records(self, client: &Client) -> Result<()> {
        let create_account = |index: usize| {
            let items = index.is_multiple_of(2).then_some(index as u64).into_iter().collect();
            (get_account_key(index), Account { gold: INITIAL_GOLD, items }.encode())
        };
        let create_wallet = |index| (get_wallet_key(index), INITIAL_GOLD.to_le_bytes().into());
        let accounts = (0..self.account_count).map(create_account);
        let records: Vec<_> = accounts.chain((0..self.wallet_count).map(create_wallet)).collect();
        let write_chunk = |chunk: &[(String, Vec<u8>)]| {
            client.write(chunk.iter().fold(Transaction::new(), |all, it| all.put(&it.0, &it.1)))
        };
        futures_util::future::try_join_all(records.chunks(1024).map(write_chunk)).await?;
        Ok(())
    }
}

pub fn get_account_key(index: usize) -> String {
    format!("economy/account/{index}")
}

pub fn get_wallet_key(index: usize) -> String {
    format!("{WALLET_PREFIX}{index}")
}

#[derive(Clone, Default)]
pub struct Account {
    pub gold: u64,
    pub items: Vec<u64>,
}

impl Account {
    /// Also decodes a wallet, a pool or an absent record, none of which has items.
    pub fn decode(value: Option<&[u8]>) -> Self {
        let integers = value.unwrap_or_default().as_chunks().0;
        let mut integers = integers.iter().copied().map(u64::from_le_bytes);
        Self { gold: integers.next().unwrap_or(0), items: integers.collect() }
    }

    pub fn encode(&self) -> Vec<u8> {
        [&self.gold].into_iter().chain(&self.items).flat_map(|it| it.to_le_bytes()).collect()
    }

    /// Gives `receiver` one of this account's items, if it has any.
    pub fn give_item(&mut self, receiver: &mut Self, random: &mut impl Rng) {
        if !self.items.is_empty() {
            receiver.items.push(self.items.swap_remove(random.random_range(0..self.items.len())));
        }
    }
}
