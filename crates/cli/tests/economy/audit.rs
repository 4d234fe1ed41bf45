//! Checks the totals of the whole economy, held credits included.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use leasehold_client::protocol::{self, Error as Refusal, Height, WatchFilter};
use leasehold_client::{Client, Error};

use crate::Run;
use crate::accounts::{Account, PREFIX, Population};

/// A copy of the economy's records.
#[derive(Default)]
struct Replica {
    /// Each with its held credit in its gold.
    accounts: HashMap<String, Account>,
    gold: u64,
    item_counts: HashMap<u64, u32>,
    copy_count: usize,
}

impl Replica {
    fn update_records<'a>(&mut self, keys: impl Iterator<Item = &'a str>, new: &protocol::Records) {
        for (key, (value, metadata)) in keys.zip(new.values.iter().zip(&new.metadata)) {
            let mut account = Account::decode(value);
            account.gold += metadata.held_credit;
            account.items.iter().for_each(|&id| *self.item_counts.entry(id).or_default() += 1);
            self.gold += account.gold;
            self.copy_count += account.items.len();
            let old = self.accounts.insert(key.to_owned(), account).unwrap_or_default();
            self.gold -= old.gold;
            self.copy_count -= old.items.len();
            for id in old.items {
                match self.item_counts[&id] {
                    1 => self.item_counts.remove(&id),
                    count => self.item_counts.insert(id, count - 1),
                };
            }
        }
    }

    /// Returns the heights of the first and of the last page.
    async fn load_records(&mut self, client: &Client) -> Result<(Height, Height)> {
        let (mut after, mut first_height) = (None, None);
        loop {
            let page = client.list_records(PREFIX, after.as_deref(), 1024).await?;
            self.update_records(page.records.keys.iter(), &page.records.records);
            let first_height = *first_height.get_or_insert(page.records.height);
            after = page.next_after;
            if after.is_none() {
                return Ok((first_height, page.records.height));
            }
        }
    }

    fn check_totals(&self, population: Population, height: Height) -> Result<()> {
        let actual = (self.gold, self.item_counts.len(), self.copy_count);
        let expected =
            (population.count_gold(), population.count_items(), population.count_items());
        ensure!(
            actual == expected,
            "height {height} has gold, items and copies of items {actual:?}, expected {expected:?}"
        );
        Ok(())
    }
}

/// Checks every block through a watch, which works for an economy of any size.
pub async fn audit_blocks(run: Arc<Run>) -> Result<()> {
    let client = run.create_client()?;
    while run.is_running() {
        let mut replica = Replica::default();
        let (first_height, last_height) = replica.load_records(&client).await?;
        let filter = WatchFilter::Prefix(PREFIX.to_owned());
        let mut watch = client.watch(filter, Some(first_height)).await?;
        while run.is_running() {
            let block = match watch.next_block().await {
                Err(Error::Refused(Refusal::Gap { .. })) => {
                    run.count_event("audit gaps");
                    break;
                }
                result => result?,
            };
            replica.update_records(block.keys.iter().map(String::as_str), &block.records);
            if block.height >= last_height {
                replica.check_totals(run.population, block.height)?;
                run.count_event("audited blocks");
            }
            if block.records.metadata.iter().any(|record| record.held_credit > 0) {
                run.count_event("blocks with held credits");
            }
        }
    }
    Ok(())
}

/// Checks every listing whose pages have one height.
pub async fn audit_listings(run: Arc<Run>) -> Result<()> {
    let (client, mut previous_height) = (run.create_client()?, Height(0));
    while run.is_running() {
        let mut replica = Replica::default();
        let (height, last_height) = replica.load_records(&client).await?;
        ensure!(height >= previous_height, "height {height} followed {previous_height}");
        previous_height = last_height;
        if height == last_height {
            replica.check_totals(run.population, height)?;
            run.count_event("audited listings");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
