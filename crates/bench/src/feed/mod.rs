//! Runs the consumers of the feed, and compares their mirrors with the ledger and the archives.

mod consumer;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use consumer::Consumer;
use leasehold_checker::{LedgerSample, Mirror, RecordDigest, RecordId, ViewDigest, ViolationKind};
use leasehold_client::{Client, Profile, ReadOptions, Records};
use leasehold_protocol::limits::{BLOCK_TIME, MAX_RECORDS};
use leasehold_protocol::{self as protocol, Change, Height, WatchBlock, WatchFilter};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::run::{Run, create_runtime, lock};
use crate::sampling::{Purpose, create_generator};

/// Bounds the read of one sample.
const MAX_SAMPLE_BYTES: u32 = 128 * 1024;
/// The most records of live matches whose every checkpoint the checker watches.
const MAX_WATCHED_RECORDS: f64 = 10_000.0;
const FINAL_HEIGHT_TIMEOUT: Duration = Duration::from_secs(60);
/// The past heights at which an archive lists all records.
const PAST_HEIGHT_COUNT: u64 = 2;

struct Feed<'a> {
    run: &'a Run,
    mirrors: Vec<Mutex<Mirror>>,
    /// Of the latest sample.
    ledger_height: AtomicU64,
    /// The final comparison has ended, and with it the consumers.
    is_checked: AtomicBool,
}

pub fn run_feed(run: &Run) -> Result<()> {
    let mirrors = (0..run.plan.scenario.feed.consumer_count).map(|_| Mutex::default()).collect();
    let feed = &Feed { run, mirrors, ledger_height: 0.into(), is_checked: false.into() };
    std::thread::scope(|scope| {
        let consumers = Vec::from_iter(feed.mirrors.iter().enumerate().map(|(index, mirror)| {
            run.spawn_thread(scope, format!("consumer-{index}"), move || {
                create_runtime()?.block_on(Consumer::new(feed, mirror).consume_changes())
            })
        }));
        let result = create_runtime().and_then(|runtime| runtime.block_on(feed.check_mirrors()));
        feed.is_checked.store(true, Ordering::SeqCst);
        run.join_threads(consumers).and(result)
    })?;
    let mut partial = lock(&run.partial);
    for mirror in &feed.mirrors {
        let mut mirror = lock(mirror);
        partial.add_count("feed_records_compared", mirror.compared_count);
        partial.violations.merge(std::mem::take(&mut mirror.violations));
    }
    Ok(())
}

fn digest_change(change: &Change) -> RecordDigest<&str> {
    let Change { key, value, version, delegation, held_credit, .. } = change;
    let lock = delegation.map(|number| number.0);
    RecordDigest::new(key.as_str(), value.as_deref(), *version, lock, *held_credit)
}

fn digest_records<'a>(
    keys: impl Iterator<Item = &'a str>,
    records: &protocol::Records,
) -> impl Iterator<Item = RecordDigest<String>> {
    keys.zip(records.values.iter().zip(&records.metadata)).map(|(key, (value, metadata))| {
        // A read names the lock of a private record, which the mirror must not have at all.
        let lock = metadata.delegation.filter(|_| !metadata.is_private).map(|(number, _)| number.0);
        RecordDigest::new(key.to_owned(), value, metadata.version, lock, metadata.held_credit)
    })
}

impl Feed<'_> {
    /// Without a key, the ledger withholds the same records as the archives.
    fn create_reader(&self) -> Result<Client> {
        Ok(Client::new(&Profile { key: None, ..self.run.environment.profile.clone() })?)
    }

    async fn check_mirrors(&self) -> Result<()> {
        let reader = self.create_reader()?;
        let first_height = tokio::select! {
            result = self.sample_ledger(&reader) => result?,
            never = self.watch_ledger(&reader) => match never {},
        };
        if self.run.is_aborted.load(Ordering::SeqCst) {
            return Ok(());
        }
        let compare_views = async {
            let last_height = self.compare_final_state(&reader).await?;
            self.compare_past_heights(&reader, first_height.unwrap_or(last_height), last_height)
                .await
        };
        if let Err(error) = compare_views.await {
            lock(&self.run.partial).violations.add(ViolationKind::WrongFeed, format!("{error:#}"));
        }
        Ok(())
    }

    /// Reads random records in every block. Returns the first height that all mirrors have.
    async fn sample_ledger(&self, reader: &Client) -> Result<Option<u64>> {
        let plan = &self.run.plan;
        let mut random = create_generator(plan.scenario.seed, Purpose::FeedSamples, 0);
        let last_records = Vec::from_iter(
            (0..=plan.get_writer_pool())
                .filter_map(|pool| plan.list_pool_records(pool, 0..plan.shard_count).next_back()),
        );
        let mut first_height = None;
        while !self.run.is_over() {
            sleep(BLOCK_TIME).await;
            let (mut records, mut byte_count) = (Vec::new(), 0);
            while records.len() < MAX_RECORDS && byte_count < MAX_SAMPLE_BYTES {
                let last = last_records.choose(&mut random).context("the plan has no records")?;
                let record = RecordId { index: random.random_range(0..=last.index), ..*last };
                byte_count += plan.contents.get_record_bytes(record);
                records.push(record);
            }
            records.sort_by_key(|record| (record.pool, record.index));
            records.dedup();
            // The generators judge the ledger's availability.
            let read =
                reader.read_with_options(plan.create_key_list(&records)?, ReadOptions::default());
            if let Ok(records) = read.await {
                self.ledger_height.fetch_max(records.height.0, Ordering::SeqCst);
                self.add_sample(&records);
            }
            if first_height.is_none() && self.list_heights().all(|height| height.is_some()) {
                first_height = self.list_heights().max().flatten();
            }
        }
        Ok(first_height)
    }

    fn list_heights(&self) -> impl Iterator<Item = Option<u64>> {
        self.mirrors.iter().map(|mirror| lock(mirror).get_height())
    }

    /// Random samples miss most changes that a later one overwrites, and a watch misses none. It also
    /// has every checkpoint, so in a large run it covers only the direct writers' records.
    async fn watch_ledger(&self, reader: &Client) -> Infallible {
        let plan = &self.run.plan;
        let groups = plan.scenario.match_groups.iter();
        let record_count: f64 =
            groups.map(|group| f64::from(group.count) * group.get_mean_record_count()).sum();
        let filter = WatchFilter::Prefix(match record_count <= MAX_WATCHED_RECORDS {
            true => plan.key_prefix.clone(),
            false => plan.format_pool_prefix(plan.get_writer_pool()),
        });
        loop {
            if let Ok(mut watch) = reader.watch(filter.clone(), None).await {
                while let Ok(WatchBlock { height, keys, records, .. }) = watch.next_block().await {
                    // A watch reports no lock for a record that a checkpoint deleted under a prefix.
                    let digests = digest_records(keys.iter().map(String::as_str), &records);
                    self.add_digests(height, digests.map(RecordDigest::lock_if_absent));
                }
            }
            sleep(BLOCK_TIME).await;
        }
    }

    fn add_sample(&self, Records { height, keys, records }: &Records) -> Arc<LedgerSample> {
        self.add_digests(*height, digest_records(keys.iter(), records))
    }

    fn add_digests(
        &self,
        height: Height,
        digests: impl Iterator<Item = RecordDigest<String>>,
    ) -> Arc<LedgerSample> {
        let sample = Arc::new(LedgerSample { height: height.0, records: digests.collect() });
        self.mirrors.iter().for_each(|mirror| lock(mirror).add_sample(sample.clone()));
        sample
    }

    /// Compares one listing of all records, and returns its height.
    async fn compare_final_state(&self, reader: &Client) -> Result<u64> {
        let (prefix, limit) = (&self.run.plan.key_prefix, MAX_RECORDS as u32);
        let mut page = reader.list_records(prefix, None, limit).await?;
        let (height, deadline) = (page.records.height, Instant::now() + FINAL_HEIGHT_TIMEOUT);
        while self.list_heights().any(|reached| reached < Some(height.0)) {
            ensure!(Instant::now() < deadline, "a consumer has not reached height {height}");
            sleep(BLOCK_TIME).await;
        }
        let (mut digest, mut has_locks) = (ViewDigest::default(), false);
        loop {
            for record in &self.add_sample(&page.records).records {
                digest.add_record(record);
                has_locks |= record.is_locked();
            }
            let Some(after) = &page.next_after else { break };
            page = reader.list_records_at(Some(height), prefix, Some(after), limit).await?;
        }
        // This also finds a record that only a mirror has.
        if !has_locks {
            self.compare_digests(height.0, digest, "the ledger");
        }
        Ok(height.0)
    }

    /// Compares the mirrors with each other at every height, and with an archive's listing at some.
    async fn compare_past_heights(&self, reader: &Client, first: u64, last: u64) -> Result<()> {
        for height in first..=last {
            let digest = lock(&self.mirrors[0]).get_digest(height);
            self.compare_digests(height, digest.unwrap_or_default(), "the first consumer");
        }
        for step in 1..=PAST_HEIGHT_COUNT {
            let height = first + last.saturating_sub(first) * step / (PAST_HEIGHT_COUNT + 1);
            let mut listing = reader.follow_changes_from(&self.run.plan.key_prefix, Height(height));
            let mut digest = ViewDigest::default();
            loop {
                let batch = listing.next_batch().await;
                let batch = batch.with_context(|| format!("cannot list height {height}"))?;
                batch
                    .block
                    .changes
                    .iter()
                    .for_each(|change| digest.add_record(&digest_change(change)));
                if batch.is_complete {
                    break;
                }
            }
            self.compare_digests(height, digest, "an archive");
        }
        Ok(())
    }

    fn compare_digests(&self, height: u64, expected: ViewDigest, source: &str) {
        for (index, mirror) in self.mirrors.iter().enumerate() {
            let mut mirror = lock(mirror);
            let actual = mirror.get_digest(height);
            if actual != Some(expected) {
                mirror.add_violation(format!(
                    "at height {height}, consumer {index} has {actual:?}, and {source} {expected:?}"
                ));
            }
        }
    }
}
