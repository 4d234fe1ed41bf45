//! Fetches every block over HTTP for the checker's audit, and compares the nodes' state hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use leasehold_checker::{AuditedTransaction, BlockAuditor, BudgetLimits, ViolationKind};
use leasehold_client::Client;
use leasehold_net::Connector;
use leasehold_protocol::wire::encode_value;
use leasehold_protocol::{
    BUNDLE_KIND_NAME, Body, Commit, Expiry, LeaseId, NumberRange, NumberSelection, Operation,
    RevokeWithdrawal, SignedTransaction, UnreachableReport, UnreachableRevoke, decode_bundle,
    decode_operations,
};
use leasehold_rpc::limit_duration;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

use crate::clock::{to_nanos, to_seconds};
use crate::report::{LedgerAudit, StandbyChange};
use crate::run::{Run, lock};
use crate::standby_changes::GroupTracker;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A node whose height stands still for this long may be cut off.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const HASH_TIMEOUT: Duration = Duration::from_secs(60);
/// Over a long round trip, the fetch of one full block takes longer than a block time.
const MAX_CONCURRENT_FETCHES: usize = 4;
const TOKEN_MARGIN: Duration = Duration::from_secs(600);
const MAX_UNAUDITED_FRACTION: f64 = 0.1;

#[derive(Deserialize)]
struct Status {
    role: String,
    height: u64,
    state_hash: String,
}

#[derive(Deserialize)]
struct Block {
    sealed_unix_ms: u64,
    transactions: Vec<BlockTransaction>,
}

#[derive(Deserialize)]
struct BlockTransaction {
    write_count: u64,
    /// Absent if it involves private records that the auditor's key may not read.
    raw: Option<String>,
    kind: String,
    bytes: u64,
    items: u64,
    delegations: u64,
}

#[derive(Deserialize)]
struct Leases {
    leases: Vec<Lease>,
}

#[derive(Deserialize)]
struct Lease {
    id: u64,
    executor: String,
}

/// The HTTP API of the ledger nodes.
struct Nodes<'a> {
    urls: &'a [String],
    connector: Connector,
    /// Further lines of each request.
    headers: String,
}

struct Audit<'a> {
    run: &'a Run,
    limits: BudgetLimits,
    auditor: BlockAuditor,
    totals: LedgerAudit,
    groups: GroupTracker,
    executor_names: BTreeMap<LeaseId, String>,
    /// A lease may have been registered since `executor_names` was fetched.
    has_new_leases: bool,
    audited_count: u64,
    unaudited_count: u64,
}

pub async fn audit_ledger(run: &Run) -> Result<()> {
    let (profile, cluster) = (&run.environment.profile, &run.plan.scenario.cluster);
    ensure!(
        !profile.http.is_empty(),
        "the profile has no `http` URLs, which the block audit needs"
    );
    let limits = BudgetLimits {
        writes_per_s: cluster.writes_per_s.into(),
        max_write_bytes: cluster.max_write_bytes.into(),
        max_delegations_per_write: cluster.max_delegations_per_write.into(),
    };
    // Only an administrator sees the encodings of checkpoint models and of private matches.
    let client = Client::new(profile)?.with_key(run.environment.auditor_key.clone());
    let validity = Duration::from_nanos(run.plan.timeline.drain_end) + TOKEN_MARGIN;
    let token = client.issue_reader_token(validity).await?;
    let headers = format!("Authorization: Bearer {token}\r\n");
    let nodes = Nodes { urls: &profile.http, connector: profile.create_connector()?, headers };
    let mut audit = Audit {
        run,
        limits,
        auditor: BlockAuditor::new(limits),
        totals: LedgerAudit::default(),
        groups: GroupTracker::default(),
        executor_names: BTreeMap::new(),
        has_new_leases: true,
        audited_count: 0,
        unaudited_count: 0,
    };
    audit.follow_blocks(&nodes).await;
    if let Err(error) = nodes.compare_state_hashes(run).await {
        audit.auditor.violations.add(ViolationKind::FinalState, error.to_string());
    }
    let Audit { audited_count, unaudited_count, .. } = audit;
    let mut partial = lock(&run.partial);
    partial.add_count("audited_blocks", audited_count);
    partial.add_count("unaudited_blocks", unaudited_count);
    if unaudited_count as f64 >= MAX_UNAUDITED_FRACTION * (audited_count + unaudited_count) as f64 {
        partial
            .invalidate(format!("{audited_count} blocks were audited and {unaudited_count} not"));
    }
    partial.violations.merge(audit.auditor.violations);
    partial.ledger = Some(audit.totals);
    Ok(())
}

impl Audit<'_> {
    /// Stays with one follower while it serves the next block, which keeps the load off the leader.
    async fn follow_blocks(&mut self, nodes: &Nodes<'_>) {
        let node_count = nodes.urls.len();
        let (mut node, mut next_height, mut progressed_at) = (node_count - 1, None, Instant::now());
        while !self.run.is_over() {
            sleep(POLL_INTERVAL).await;
            let status = nodes.fetch_status(node).await.ok();
            let status = status.filter(|status| matches!(&*status.role, "follower" | "replica"));
            if let Some(status) = &status {
                let first_height = *next_height.get_or_insert(status.height + 1);
                let mut blocks = stream::iter(first_height..=status.height)
                    .map(|height| async move { (height, nodes.fetch_block(height, node).await) })
                    .buffered(MAX_CONCURRENT_FETCHES);
                while let Some((height, block)) = blocks.next().await
                    && !self.run.is_over()
                {
                    self.audit_height(height, block);
                    if self.has_new_leases {
                        self.fetch_executor_names(nodes, node, height).await;
                    }
                    (next_height, progressed_at) = (Some(height + 1), Instant::now());
                }
            }
            if status.is_none() || progressed_at.elapsed() > STALL_TIMEOUT {
                (node, progressed_at) = ((node + 1) % node_count, Instant::now());
            }
        }
    }

    /// After a failure, the next block leads here again.
    async fn fetch_executor_names(&mut self, nodes: &Nodes<'_>, node: usize, height: u64) {
        let path = format!("/v1/leases?min_height={height}");
        if let Ok(Leases { leases }) = nodes.fetch_json(node, &path).await {
            let names = leases.into_iter().map(|lease| (LeaseId(lease.id), lease.executor));
            self.executor_names.extend(names);
            self.has_new_leases = false;
        }
    }

    fn audit_height(&mut self, height: u64, block: Option<Block>) {
        self.has_new_leases |= block.is_none();
        let Some(block) = block else { return self.unaudited_count += 1 };
        // The charge of a withheld transaction can be checked only against the node's own sizes.
        let is_whole = block.transactions.iter().all(|transaction| transaction.raw.is_some());
        self.audited_count += u64::from(is_whole);
        self.unaudited_count += u64::from(!is_whole);
        if let Err(error) = self.audit_block(height, &block) {
            let message = format!("block {height} cannot be decoded: {error:#}");
            self.auditor.violations.add(ViolationKind::BudgetOverrun, message);
        }
    }

    fn audit_block(&mut self, height: u64, block: &Block) -> Result<()> {
        let sealed_s = block.sealed_unix_ms as f64 / 1e3 - self.run.clock.start_unix_s;
        let window = &self.run.plan.timeline.window;
        let is_measured = (to_seconds(window.start)..to_seconds(window.end)).contains(&sealed_s);
        let mut transactions = Vec::new();
        for transaction in &block.transactions {
            let Some(raw) = &transaction.raw else {
                transactions.push(self.count_private_transaction(transaction, is_measured));
                continue;
            };
            let (bodies, audited) = decode_transaction(transaction, raw)?;
            for body in &bodies {
                self.follow_groups(body, is_measured.then_some(sealed_s));
            }
            if is_measured {
                self.count_transaction(&bodies, &audited);
            }
            transactions.push(audited);
        }
        let interval_ms = self.auditor.audit_block(height, block.sealed_unix_ms, &transactions);
        self.totals.block_count += u64::from(is_measured);
        if let Some(interval_ms) = interval_ms.filter(|_| is_measured) {
            self.totals.block_intervals.record(to_nanos(interval_ms as f64 / 1e3));
        }
        Ok(())
    }

    /// Without the encoding, the charge is checked against the sizes that the node reports.
    fn count_private_transaction(
        &mut self,
        transaction: &BlockTransaction,
        is_measured: bool,
    ) -> AuditedTransaction {
        let &BlockTransaction { write_count, ref kind, bytes, items, delegations, .. } =
            transaction;
        lock(&self.run.partial).add_count("unaudited_private_transactions", 1);
        if is_measured {
            let is_commit = kind == "commit" || kind == BUNDLE_KIND_NAME;
            let class = if is_commit { "checkpoint" } else { kind };
            self.totals.checkpoint_count += if is_commit { delegations } else { 0 };
            self.totals.byte_count += bytes;
            *self.totals.writes_by_class.entry(class.to_owned()).or_default() += write_count;
        }
        AuditedTransaction {
            bytes,
            key_count: items.saturating_sub(delegations),
            delegation_count: delegations,
            charged_writes: write_count,
        }
    }

    /// `sealed_s` is present within the measured window.
    fn follow_groups(&mut self, body: &Body, sealed_s: Option<f64>) {
        self.has_new_leases |= matches!(body, Body::Register(_));
        let pairs = self.groups.apply_transaction(body);
        let Some(sealed_s) = sealed_s else { return };
        self.totals.standby_changes.extend(pairs.into_iter().map(|leases| StandbyChange {
            sealed_at: to_nanos(sealed_s),
            executors: leases.map(|lease| self.executor_names.get(&lease?).cloned()),
            is_expiry: !matches!(body, Body::Reconfigure { .. }),
        }));
    }

    /// `bodies` has one body, or the commits of a bundle.
    fn count_transaction(&mut self, bodies: &[Body], audited: &AuditedTransaction) {
        let write_count = self.limits.compute_cost(audited);
        let mut class = bodies[0].get_kind().get_name();
        if let Body::Commit(_) = bodies[0] {
            self.totals.commit_overhead_bytes += write_count * self.limits.max_write_bytes;
            class = if audited.delegation_count == 0 { "empty_renewal" } else { "checkpoint" };
        }
        for body in bodies {
            if let Body::Commit(commit) = body {
                // A checkpoint's own encoding is longer than the one in a commit's list.
                let header = Commit { checkpoints: Vec::new(), ..*commit };
                let checkpoint_bytes = encode_value(commit).len() - encode_value(&header).len();
                self.totals.commit_overhead_bytes -= checkpoint_bytes as u64;
                self.totals.checkpoint_count += commit.checkpoints.len() as u64;
            }
        }
        self.totals.byte_count += audited.bytes;
        *self.totals.writes_by_class.entry(class.to_owned()).or_default() += write_count;
    }
}

impl Nodes<'_> {
    /// The nodes end an HTTP/1.0 response by closing the connection, so no parser is needed.
    async fn fetch_json<T: DeserializeOwned>(&self, node: usize, path: &str) -> Result<T> {
        let url = &self.urls[node];
        let address = url.split('/').nth(2).with_context(|| format!("{url:?} is not a URL"))?;
        limit_duration(REQUEST_TIMEOUT, async {
            let mut stream = self.connector.connect(address).await?;
            let request = format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n{}\r\n", self.headers);
            stream.write_all(request.as_bytes()).await?;
            stream.flush().await?;
            // TLS may end without a close notification. A truncated body fails as JSON.
            let mut response = Vec::new();
            drop(stream.read_to_end(&mut response).await);
            let (head, body) =
                str::from_utf8(&response)?.split_once("\r\n\r\n").context("no response")?;
            ensure!(head.split(' ').nth(1) == Some("200"), "{url}{path} answered {body}");
            Ok(serde_json::from_str(body)?)
        })
        .await
    }

    async fn fetch_status(&self, node: usize) -> Result<Status> {
        self.fetch_json(node, "/v1/status").await
    }

    /// Tries each node once, starting with `first_node`.
    async fn fetch_block(&self, height: u64, first_node: usize) -> Option<Block> {
        for node in (0..self.urls.len()).cycle().skip(first_node).take(self.urls.len()) {
            if let Ok(block) = self.fetch_json(node, &format!("/v1/blocks/{height}")).await {
                return Some(block);
            }
        }
        None
    }

    /// Blocks keep coming, so this polls until it has every node's hash at one height.
    async fn compare_state_hashes(&self, run: &Run) -> Result<()> {
        let node_count = self.urls.len();
        let mut hashes: BTreeMap<u64, BTreeMap<usize, String>> = BTreeMap::new();
        let deadline = Instant::now() + HASH_TIMEOUT;
        while !run.is_aborted.load(std::sync::atomic::Ordering::SeqCst) {
            let requests = (0..node_count).map(|node| self.fetch_status(node));
            for (node, status) in join_all(requests).await.into_iter().enumerate() {
                let Ok(Status { height, state_hash, .. }) = status else { continue };
                let by_node = hashes.entry(height).or_default();
                by_node.insert(node, state_hash);
                let distinct_count = by_node.values().collect::<BTreeSet<_>>().len();
                ensure!(
                    distinct_count == 1,
                    "the state hashes at height {height} differ: {by_node:?}"
                );
                if by_node.len() == node_count {
                    return Ok(());
                }
            }
            ensure!(
                Instant::now() < deadline,
                "the nodes reported no common height in {HASH_TIMEOUT:?}"
            );
            sleep(POLL_INTERVAL / 2).await;
        }
        Ok(())
    }
}

/// Returns the bodies of the transaction's parts, and what its raw bytes are to be charged for.
fn decode_transaction(
    transaction: &BlockTransaction,
    raw: &str,
) -> Result<(Vec<Body>, AuditedTransaction)> {
    let raw = BASE64_STANDARD.decode(raw)?.into();
    let is_bundle = transaction.kind == BUNDLE_KIND_NAME;
    let parts = if is_bundle { decode_bundle(&raw)? } else { vec![raw.clone()] };
    ensure!(!parts.is_empty(), "a bundle has no parts");
    let (bytes, charged_writes) = (raw.len() as u64, transaction.write_count);
    let mut audited = AuditedTransaction { bytes, charged_writes, ..Default::default() };
    let mut bodies = Vec::new();
    for part in parts {
        let body = SignedTransaction::decode(part)?.transaction.body;
        ensure!(!is_bundle || matches!(body, Body::Commit(_)), "a part of a bundle is no commit");
        let (key_count, delegation_count) = count_named_items(&body);
        // A part without a checkpoint names its lease.
        audited.key_count += key_count + u64::from(is_bundle && delegation_count == 0);
        audited.delegation_count += delegation_count;
        bodies.push(body);
    }
    Ok((bodies, audited))
}

/// Counts the other items and the delegation numbers, independently of the ledger's own count.
fn count_named_items(body: &Body) -> (u64, u64) {
    fn count_distinct<T: Ord>(items: impl Iterator<Item = T>) -> u64 {
        items.collect::<BTreeSet<_>>().len() as u64
    }
    fn count_credits(operations: &[u8]) -> u64 {
        let is_credit = |operation: &_| matches!(operation, Ok(Operation::Credit { .. }));
        decode_operations(operations).filter(is_credit).count() as u64
    }
    match body {
        Body::Write { keys, operations } => {
            (count_distinct(keys.iter()) + count_credits(operations), 0)
        }
        // The ledger refuses a batch whose requests share a key.
        Body::DelegateBatch(delegates) => {
            let bodies = delegates.iter().cloned().map(Body::Delegate);
            (bodies.map(|body| count_named_items(&body).0).sum(), 0)
        }
        Body::Delegate(delegate) => {
            let (keys, temporary) = (delegate.keys.iter(), &delegate.temporary);
            let key_count = count_distinct(keys.chain(delegate.unlocked_keys.iter()));
            let prefix_count = count_distinct(delegate.prefixes.iter())
                + count_distinct(temporary.prefixes.iter());
            let credit_count =
                count_credits(&delegate.operations) + count_credits(&delegate.refunds);
            (key_count + prefix_count + credit_count + temporary.remainders.len() as u64, 0)
        }
        Body::AddKeys(addition) => {
            let key_count =
                count_distinct(addition.keys.iter().chain(addition.unlocked_keys.iter()));
            (key_count + count_credits(&addition.operations) + count_credits(&addition.refunds), 1)
        }
        Body::Reconfigure { changes, .. } => (changes.len() as u64, 0),
        Body::Extend(extensions) => {
            (0, count_distinct(extensions.iter().map(|(number, _)| number)))
        }
        Body::Expire(Expiry::Reassign(delegations))
        | Body::Revoke(delegations)
        | Body::WithdrawRevokes(RevokeWithdrawal {
            selection: NumberSelection::List(delegations),
            ..
        })
        | Body::Close(delegations)
        | Body::ReplaceProgram { delegations, .. }
        | Body::DeclineRecoveries { numbers: delegations, .. }
        | Body::RevertUnreachable { numbers: delegations, .. }
        | Body::Resume { delegations, .. } => (0, count_distinct(delegations.iter())),
        Body::ReportUnreachable(UnreachableReport::Delegations(numbers))
        | Body::RevokeUnreachable(UnreachableRevoke { numbers: Some(numbers), .. }) => {
            (0, count_distinct(numbers.iter()))
        }
        Body::WithdrawRevokes(RevokeWithdrawal {
            selection: NumberSelection::Range(NumberRange { first, last, kept }),
            ..
        })
        | Body::RevokeRange { first, last, kept, .. } => {
            (0, count_distinct(kept.iter().chain([first, last])))
        }
        Body::ReportUnreachable(_) | Body::RevokeUnreachable(_) => (0, 1),
        Body::Commit(commit) => {
            let credit_count =
                commit.checkpoints.iter().map(|c| count_credits(c.get_credits())).sum();
            (credit_count, count_distinct(commit.checkpoints.iter().map(|c| c.delegation)))
        }
        Body::RevokeLease(_)
        | Body::CloseSlots { .. }
        | Body::ResetSlot { .. }
        | Body::Expire(Expiry::Revoked { .. } | Expiry::TimedRevokes { .. }) => (0, 1),
        _ => (0, 0),
    }
}

#[cfg(test)]
mod tests {
    use leasehold_protocol::{AddKeys, DelegationNumber, Height, KeyList, PrincipalId};

    use super::*;

    #[test]
    fn counts_unlocked_keys_and_credits_as_items() {
        let mut credit = Vec::new();
        Operation::Credit { record: 0, target: "wallet", amount: 1 }.encode(&mut credit);
        let keys = KeyList::new(["pool"]).unwrap();
        let write = Body::Write { keys: keys.clone(), operations: credit.clone().into() };
        assert_eq!(count_named_items(&write), (2, 0));
        let addition = Body::AddKeys(AddKeys {
            delegation: DelegationNumber(1),
            keys,
            unlocked_keys: KeyList::new(["buyer", "seller"]).unwrap(),
            operations: credit.clone().into(),
            refunds: credit.into(),
            request_id: String::new(),
        });
        assert_eq!(count_named_items(&addition), (5, 1));
    }

    #[test]
    fn counts_the_bounds_and_the_kept_delegations_of_a_range() {
        let [first, kept, last] = [1, 5, 900].map(DelegationNumber);
        let (lease, owner, height) = (LeaseId(1), PrincipalId(1), Height(1));
        let revoke = Body::RevokeRange { lease, owner, height, first, last, kept: vec![kept] };
        assert_eq!(count_named_items(&revoke), (0, 3));
    }
}
