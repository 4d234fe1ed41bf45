//! The records of the economy. Each holds 64-bit counts: gold first, and for a player then one per
//! item. Game servers and the marketplace overwrite whole records with values that they computed,
//! so any write from stale state changes a total.

use anyhow::{Result, ensure};
use leasehold_client::{Client, Records, Transaction};
use rand::Rng;
use rand::seq::IndexedRandom;

pub const PLAYER_COUNT: usize = 240;
const ITEM_COUNT: usize = PLAYER_COUNT / 2;
const PLAYER_GOLD: u64 = 1_000_000;
pub const TREASURY_GOLD: u64 = 1_000_000_000;
pub const ENTRY_FEE: u64 = 10;
/// The treasury adds this to each pool that it pays out.
pub const BONUS: u64 = 5;

pub const TREASURY: &str = "economy/treasury";
pub const POOL_PREFIX: &str = "economy/pool/";

pub fn get_player_key(player: usize) -> String {
    format!("economy/player/{player}")
}

/// Prizes have records of their own, because a winner may already be in another match.
pub fn get_prize_key(player: usize) -> String {
    format!("economy/prize/{player}")
}

pub fn get_pool_key(name: &str) -> String {
    format!("{POOL_PREFIX}{name}")
}

pub fn get_payment_count_key(name: &str) -> String {
    format!("payments/{name}")
}

#[derive(Clone)]
pub struct Account(Vec<u64>);

impl Account {
    pub fn decode(value: Option<&[u8]>) -> Self {
        let (counts, _) = value.expect("the account exists").as_chunks();
        Self(counts.iter().copied().map(u64::from_le_bytes).collect())
    }

    pub fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|count| count.to_le_bytes()).collect()
    }

    pub fn pay_fee(&mut self) {
        self.0[0] -= 1;
    }

    /// Gives `buyer` one of this account's items, if it has any, for one gold.
    pub fn sell_item(&mut self, buyer: &mut Self, random: &mut impl Rng) {
        let items: Vec<usize> = (1..=ITEM_COUNT).filter(|&item| self.0[item] > 0).collect();
        if let Some(&item) = items.choose(random) {
            (self.0[item], buyer.0[item]) = (self.0[item] - 1, buyer.0[item] + 1);
        }
        (self.0[0], buyer.0[0]) = (self.0[0] + 1, buyer.0[0] - 1);
    }
}

pub fn create_accounts() -> Transaction {
    let treasury = Transaction::new().put(TREASURY, TREASURY_GOLD.to_le_bytes());
    (0..PLAYER_COUNT).fold(treasury, |transaction, player| {
        let items = (0..ITEM_COUNT).map(|item| u64::from(2 * item == player));
        let account = Account([PLAYER_GOLD].into_iter().chain(items).collect());
        transaction.put(get_player_key(player), account.encode())
    })
}

/// Reads the whole economy at one height, and checks its totals.
pub async fn audit_economy(client: &Client) -> Result<Records> {
    let page = client.list_records("economy/", None, 1024).await?;
    ensure!(page.next_after.is_none(), "the economy does not fit one page");
    let mut totals = vec![0; 1 + ITEM_COUNT];
    for record in page.records.iter() {
        totals
            .iter_mut()
            .zip(Account::decode(record.value).0)
            .for_each(|(total, count)| *total += count);
    }
    let (height, expected_gold) =
        (page.records.height, TREASURY_GOLD + PLAYER_COUNT as u64 * PLAYER_GOLD);
    ensure!(
        totals[0] == expected_gold,
        "height {height} has {} gold, expected {expected_gold}",
        totals[0]
    );
    ensure!(
        totals[1..].iter().all(|&count| count == 1),
        "height {height} has item counts {:?}",
        &totals[1..]
    );
    Ok(page.records)
}
